# Bug 640: a `missing` note was dated before the death that it had seen

**Showed.** A client reads the time before it asks, and the agent gave that time to the noes too. If a sandbox died during the first round after a daemon's absence, its note came before its stop. By rule 12 the whole absence was then free: 6.1 s was billed as 0.5 s.

**Fix.** The agent dates the note at the request's arrival, unless the answers are over a lease old. The Go tracker already dated it after the answer.

**Test.** `test_bug_640_a_death_during_the_first_question_does_not_make_an_absence_free`.
