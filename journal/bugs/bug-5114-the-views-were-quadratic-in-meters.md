# Bug 5114: the views took time by the square of a row's meters

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** Selecting `meters` of one row with 30,000 names took 9.6 s, where 0.5.0 took 0.02 s.

**Cause.** The view read a text array by subscript, and PostgreSQL walks such an array from its start each time.

**Fix.** The views of format 8 unnest the array beside itself, shifted by one.

**Cost.** None. Reading the meters of 60,000 ordinary rows went from 2.4 s to 0.85 s.

**Test.** `TestBug5114TheViewsReadARowOfManyMeters`.
