# Bug 515: `PLIMSOLL_S3_TIMEOUT` was ignored

**Cause.** The parser's library named the variables, and it parts a digit from the letter before it.

**Fix.** The command names each variable by the documented rule, in one function that the help uses too.

**Test.** `TestEveryFlagTakesTheVariableThatItsHelpNames`.
