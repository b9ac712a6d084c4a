# Bug 2238: a float uptime left changes out of a history

**Found by** a model that tested from outside.

**Showed.** In Python and TypeScript, 100 unconfirmed tokens were billed as about 55, with only a warning.

**Cause.** An uptime with a fraction was refused, as was one past 2^53 in TypeScript. A history leaves out refused changes.

**Fix.** The clients round an uptime.

**Tests.** One in each client.

**Area.** trackers
