# Bug 450: an image kept its original's renews after a stop that a meter had overtaken

**Showed.** A sandbox ended at 3.5 s, and a poller's meter was saved at 7.3 s. Only a restored image heard of the end. 28.0 vCPU-s were billed as 134.4, or as 38.4 if the image had reached the cell.

**Found by** a tester.

**Cause.** The [tail](bug-378-a-late-change-on-an-image.md) began anew at each meter, as if no earlier change could follow one. The fix of 418 had taken that assumption out of the trackers only.

**Fix.** A tracker's meter counts in the tail as a renew does. It is known by the hash of its id, which a local id has too.

**Cost.** The tails of sandboxes that are metered at uneven times are longer, up to their limit of 64 strides. Only those last strides are corrected.

**Test.** `TestALateStopOnAnImageTakesBackItsOriginalsMetersAndTheRenewsAmongThem`.
