# Bug 2091: the chart's signer could read all events and bills

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** With cert-manager, the certificate in the signer's directory got 200 from `/v1/events` and `/v1/bills`.

**Cause.** The chart listed the signer among the readers.

**Fix.** It gets the role and name that `certs signer` gives: the host `plimsoll-signer`.

**Cost.** None. A copy of the old certificate stays valid until it expires.

**Test.** `TestTheImageAndTheChart` now asks a replica with each component's certificate, from both sources.
