# Bug 635: an old stop that was given again ended a later run at the agent's next restart

**Showed.** A Python daemon recorded an end, a new start, and the same end again. The agent passed over the repeat, but the client kept it as the sandbox's last change. After the agent's restart the history ended the sandbox. Its resizes were refused, and it was billed at the old size. A repeat that was still queued did the same.

**Fix.** The reply to `changes` names such changes in `outdated`, and the client does not keep them. A queued change that is dated before its sandbox's latest stays out of the history, and is posted afterwards. Sorting the history by time was rejected, since a clock can step back.

**Test.** `TestBug635AReplyNamesTheOldChangesThatWereGivenAgain`, `test_bug_635_an_old_stop_that_is_given_again_ends_no_later_run`.
