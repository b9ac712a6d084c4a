# Bug 2413: `status` said that a host which had renewed was turned away

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A joined host's connection closed when the certificate that it had opened with expired. Until it reconnected, its cause was `certificate_expired`.

**Cause.** Closing such a connection counted as refusing the host, whatever certificate it had by then.

**Fix.** Only a refused handshake counts.

**Cost.** None.

**Test.** `TestOpenStreamsEndWhenTheirCAIsDroppedOrTheirCertificateExpires`.
