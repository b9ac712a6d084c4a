# Bug 335: a wake soon after an adopt, a repeated claim and a hibernate is not billed

**Showed.** `audit run recover --seed 32310 --rate 30 --local-ids` broke `true bills`. A host adopted a sandbox, repeated its claim and hibernated it, and another woke it, all within a second. The time from the wake to its reap was not charged.

**Found by** the audit, with a fresh seed.

**Cause.** The repeated claim begins a new stay, so the adopt's stay has no stop and looks open. Rule 8 then takes the adopt for one that skew placed before the wake.

**Fix.** That test goes by the stop of the stay that the claims led to. The rules, the naive biller and the audit changed alike. No format changes.

**Test.** `TestP9AWakeSoonAfterARepeatedClaimAndAHibernateIsCharged` fails without it.
