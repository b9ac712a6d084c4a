# Bug 615: a reader that names no owner removed the biller's position

**Showed.** A script shares the biller's certificate, registers and unregisters. Its position was listed as `NAME~unnamed`, but its `DELETE /v1/readers/NAME` removed the biller's and left its own. If the biller was down, retention could then pass it. The script also left `NAME~unnamed` behind when the plain name fell free.

**Fix.** A removal finds its position by the same rule as a registration. If the reader has none, and the name is an owner's, the answer is `conflict`. A reader that is listed as `NAME~unnamed` stays there.

**Test.** `TestReadersThatShareANameKeepPositionsOfTheirOwn`.
