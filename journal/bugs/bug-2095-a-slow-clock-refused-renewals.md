# Bug 2095: a host whose clock was a day slow threw away each renewal

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** After its clock stepped back 24 h, or it booted 40 days late at its shutdown time, a joined host was cut off for good.

**Cause.** A host refuses a certificate that is not in date while its present one is, in case the signer's clock is wrong. It judged both by its wall clock alone.

**Fix.** It judges them as it does its peers' certificates, by the kept time too. And once a server has turned the present certificate away, any renewal is taken.

**Cost.** None.

**Test.** `TestBug2095ARenewalThatIsNotYetValidIsTakenOnceThereIsReasonToDoubtTheClock`.
