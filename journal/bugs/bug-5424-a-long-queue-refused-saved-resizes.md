# Bug 5424: after a long queue, saved resizes were refused, and nothing new was saved for minutes

**Area.** trackers

**Found by** a model that tested this release on real processes.

**Showed.** 12,000 sandboxes started, resized and hibernated while the agent was away. Over 1,100 resizes landed and were then reported as refused, and a new start was not saved within a minute.

**Cause.** By the queue's second sending, the tracker had forgotten both the sandbox and the id, and refused the resize without asking the journal. Each refusal then cost a request of up to 1,000 changes, since an error gives only its first change's reason.

**Fix.** The fix of bug 5025 asks the journal. A client now posts each further refused change alone, to learn its reason, and sends the rest again once.

**Cost.** None without a refusal. With 100 refusals among 200 changes, the client sends 399 changes in place of 15,150.

**Tests.** `test_bug_5424_…` in `test_requests.py`, and "bug 5424" in `units.test.ts`.
