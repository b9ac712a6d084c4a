# Bug 1181: the manual promised a 403 that comes only without TLS

**Found by.** A model, in a black-box run.

**Showed.** A loopback listener under mutual TLS answered a request that named another host. The manual promised 403 on every loopback listener.

**Fix.** The manual now says that the name is checked only without TLS. With TLS, the client needs a certificate, and checks the server's name itself. The code is unchanged.

**Area.** operating
