# Bug 3024: `deliver` took gigabytes for wide rows

**Showed.** 40,000 lines of 250 meters took 2.3 GB.

**Cause.** A page's limits counted lines, and not their meters.

**Fix.** A page also ends at 200,000 named amounts.

**Test.** `TestAPageOfLinesWithManyMetersEndsEarly`.
