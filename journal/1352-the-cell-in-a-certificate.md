# The cell in a replica's certificate

A certificate names no port, so a replica could speak for another cell's on its machine (bug 2414). It now has the URI `plimsoll://cell/NAME`.

| Place | Verdict |
| --- | --- |
| The subject's organisation | Certificates of outside CAs already have one, which would be taken for a cell. |
| A second organisational unit | Release 0.5.0 wants exactly one, and would refuse the certificate. |
| A URI among the alternative names | Chosen. Release 0.5.0 ignores it, and cert-manager and OpenSSL can write it. |

A replica checks it for each Raft message, for each caller that speaks as a member, and on each server that it dials. An empty replica goes by its own certificate. A Go client checks it if it names its cell. The Python and TypeScript clients do not.

A certificate with no cell passes, so nothing stops at the upgrade. `certs issue` requires the name, so the hole closes with the next renewal.

The chart gives all replicas one certificate, so a mistyped name would stop the whole cell at once. A running replica therefore keeps its old certificate if the new one is for another cell, and fails `/readyz`.
