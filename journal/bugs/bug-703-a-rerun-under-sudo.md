# Bug 703: root's rerun of another user's append saved events again

**Showed.** An append by `nobody` was killed, and run again by root. 86,790 events were saved of 60,000.

**Fix.** Root looks for the record in the other users' directories, exits 1, and names the `--resume-dir` to give. It does not follow the record unasked, since that user could have written anything there. Other users cannot see each other's records, and still save everything again. Ending that needs the record in the agent.

**Test.** `TestAnAppendUnderSudoDoesNotRepeatAnotherUsersInterruptedOne`.
