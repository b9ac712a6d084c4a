# Bug 3301: a late event from between two outages charged the first

**Showed.** A daemon retried a renew after a second reboot. The renew was its sandbox's first event since the first reboot, and that outage was charged, with no mark.

**Cause.** No event from before the last reboot got a `down`.

**Fix.** It gets one if an earlier boot began between the sandbox's end and the event. That needs a journal that ran in that boot.

**Test.** `TestBug3301AnEventOfABootBetweenTwoOutagesChargesNeither`.
