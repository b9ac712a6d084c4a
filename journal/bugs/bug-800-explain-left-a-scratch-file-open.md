# An explanation left a scratch file open

Never released. Once sets could overflow to a scratch file, `billing.Explain` made such a file and never closed it, and it ignored a failure to read the file. `plimsoll bills` gives it no scratch files, so only tests were affected.

`TestP9LinesAreThoseOfTheNaiveRules` failed on seed 26, which the short suite does not reach. `Explain` now discards its book and returns the table's error.
