# Bug 2501: a client can close before it renews its history

**Found by** the model that fixed bug 2245, which looked for the same fault in the clients.

**Shows.** A Python tracker starts with a running sandbox in its history, and closes before `alive` has answered. It sends no renew. The daemon's absence is then free if the sandbox dies at an unknown time before the next renew. TypeScript has the same logic, and was not run.

**Cause.** The clients renew only on a yes, and ask about the history's sandboxes only after the start.

**Why it is open.** No fix has been tried. Asking before the start would let a slow `alive` time the start out, as in bug 2018.

**How it ended.** The start's list counts as a first round of yeses, dated when the daemon gave it, and the start returns only once those renews are saved. The tests are `test_bugs_2018_and_2501…` in Python, and its twin in TypeScript.

**Area.** trackers
