# Hosts join with a token, and the signer keeps no state

## The problem

Each new host needed its signing request carried to the CA's machine, and again before it expired. An autoscaler cannot do that. So some key must be online, and that key must be able to make hosts and nothing else.

## Where the joining CA sits

| Option | Result |
| --- | --- |
| An intermediate of the fleet's CA, with a role check in each peer | Not built. A replica of 0.3.0 has no such check, and would take an operator from it. Existing CAs also have a path length of 0, so every fleet would need a new CA. |
| A second root, in `ca.pem` | The same hole in 0.3.0. |
| A second root with a critical constraint on subjects | Not built. Go refuses a chain with that constraint, so Prometheus could not scrape a joined agent. |
| **A second root, in `host-ca.pem`, whose certificate allows only server authentication** | Chosen. |

Release 0.3.0 never reads the new file. An operator who sees joined hosts refused during an upgrade may well append the joining CA to `ca.pem`. Then the usage stops 0.3.0 from admitting any client under it, and name constraints stop it from trusting a server under it at any address but `localhost`. This release allows client authentication in memory, and refuses every role but host in each handshake. `TestTheJoiningCAMakesNoOperatorAtAnyStepOfAnUpgrade` tries a forged operator on the real 0.3.0, which admits it once the usage is taken out of the joining CA.

The signer also hands hosts their `ca.pem` and `crl.pem`. A thief could have used that to become an operator at an agent's port. So the token pins every CA, and a host takes only the CAs that its token or its own files have, and only the lists that those CAs signed.

## Names

A token must never give an issued name to another key, even across a kill of the signer. A synced register of names would do that for one signer with one lasting disk. Instead the suffix is 100 bits of the hash of the host's key, which is as random as the key. The promise then holds with no register: across a lost disk, a restored backup and several signers. A host whose reply was lost gets the same name again.

The costs are a suffix of 22 characters, and that a host cannot change its key and keep its name. An operator can still issue a joined host's name on purpose. Two of the characters are a check, because `certs revoke` has no register in which to notice a mistyped name.

Every certificate of one key has one serial number, against RFC 5280. One entry in a list then revokes all renewals, even one that races the revocation, and the key under any other prefix or joining CA. A token is revoked by an entry in the same list. A signer that restarts with an old `crl.pem` forgets those entries, but replicas keep theirs.

## Renewal

A host renews hourly, and not at two thirds of the certificate's life, so an outage finds it with 30 days left and not 10. For 16,000 hosts that is about six requests a second.

An expired certificate renews, without limit, since its host may hold saved events and its token has probably expired too. So expiry does not end a stolen key, and revocation does.

Hourly renewal would let a signer with a wrong clock cut off the whole fleet in an hour. So a host never replaces a certificate that is in date with one that is not.

## Figures

The machine is a 32-core Xeon, and was busy with other work. Keys and certificates were synced to its disk.

| What | Cores | Time in three runs |
| --- | --- | --- |
| 1,000 agent processes start and join at one signer, which uses about 3 s of CPU | 32 | 2.9, 3.4 and 3.5 s |
| `BenchmarkAThousandHostsJoin`: 1,000 hosts at once, in the signer's process, over TLS | 2 | 3.6, 3.8 and 4.3 s |
| 200 agent processes start, join, enrol and save a sandbox, beside three replicas, with the signer killed halfway | 2 | 7.9, 10.3 and 10.8 s |

## What was left

A replica closes a connection when the certificate that opened it expires, so a joined host reconnects once in 30 days. A signer has no record of tokens, so nothing warns before a token expires.
