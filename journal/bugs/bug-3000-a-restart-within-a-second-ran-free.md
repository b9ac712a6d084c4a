# Bug 3000: a restart within one whole second ran free

**Found by** a model that dated changes in whole seconds, as Kubernetes does.

**Showed.** Start, end and start in one second billed 8 s as 0. Hibernate, wake and hibernate billed 1 s as 9.

**Cause.** A change was known by its sandbox, step and time, so the third passed for the first.

**Fix.** [Changes have ids](../1300-changes-have-ids.md), and then all three count. With no id, the third is refused, by the same tracker or a later one. A history that has it fails the start.

**Cost.** A daemon with no ids that gives the first change again by itself, after the second, gets a refusal. The bill is right.

**Tests.** `TestBug3000…` in `host` and `internal/agent/hosted`, and the seeded fleet in whole seconds.

**Area.** trackers
