# Bug 2318: a bill's `subject` had control characters

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A tenant's name with a control character went into `subject`, which CloudEvents forbids.

**Cause.** Only exports checked for that.

**Fix.** Such characters are percent-encoded. Exports leave the subject out, but a receiver of bills may rely on having one.

**Cost.** None. `data.tenant` is exact, and ids are unchanged.

**Test.** `TestASubjectHasNoCharacterThatCloudEventsForbids`.
