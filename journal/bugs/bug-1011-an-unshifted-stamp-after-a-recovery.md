# Bug 1011: a wrong stamp landed uncorrected after a recovery

In seed 32000351 of `TestBoots`, at commit fa90e907, a host stamped events by a clock that was an hour slow, and was cloned. The original corrected the events and landed them, so the clone left its own copies alone. A recovery then lost the original's events, and the clone sent its own. They were billed an hour early, with no mark.

The journal already recorded which events a shift had passed over. It now marks those as `guessed` when it sends or carries them.

Shifting them too was tried, and gave the right time in this seed. But a shifted event can lie in a sealed window, and a recovery with no bills then lands it without asking whether the other copy was billed. `TestP7WithoutTheBillsAStampThatACopyShiftedIsNotBilledAgain` failed. So did a test of a full disk, where a restart shifted landed events again. The checker therefore accepts such an event, but only with the mark, on a copied host, and if the earlier life had landed it.

Test: `TestP9AStampThatWasLeftToACopyIsMarkedIfItIsSentAfterAll`.
