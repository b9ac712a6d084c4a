# Bug 2103: the fleet page counted one open window while every cell was down

**Found by** a model that tested release 0.4.0 from outside, in a browser.

**Showed.** The count stayed at one, however long the outage lasted.

**Cause.** The page took the present from the cells' clocks, and had none.

**Fix.** `/v1/fleet` gives the biller's clock, which the page uses when no cell gives one. The browser's clock may be anything.

**Cost.** One more field.

**Test.** `TestThePagesCountAndLinkNothingThatIsDead`.
