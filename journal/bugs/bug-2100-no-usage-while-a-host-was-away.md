# Bug 2100: the fleet page said "No usage" while a tenant's host was away

**Found by** a model that tested release 0.4.0 from outside, in a browser.

**Showed.** A tenant whose only host or cell was away seemed to have used nothing.

**Cause.** The notes on absent hosts and silent cells were hidden with the plot when there was no window to draw.

**Fix.** The notes are shown with or without figures. With any doubt, the page says "No known usage".

**Cost.** None.

**Test.** `TestATenantsFiguresAreExactAndSayWhatTheyMayLack`.
