# Revoking one certificate

**The problem.** The only way to refuse a certificate was to replace the CA, which touches every one of 4,000 hosts. And `certs issue` made each key on the CA's machine.

| Option | Against it |
| --- | --- |
| A list of refused names in the cell's log | One command would reach every replica. But a biller and an agent that listen would not have it, a cell with no leader could not take it, and a name must be usable again. |
| Refuse a name's certificates from before some date | It needs no record. Certificates are dated a day back for slow clocks, so a new one would be refused too. No other CA writes such a list. |
| Short lives, and no revocation | A host that is away for longer comes back locked out, with events to land. |
| **A standard revocation list beside `ca.pem`** | The operator copies one file to each replica. |

Only the last was built. It rides on what was there: directories are read again every second, and open connections are checked against them. A company's CA writes the same file.

Its dates are ignored, since a list that had lapsed would stop every host, and nobody is paged for that beforehand. Its signature is ignored too, which also lets a CA of release 0.1 revoke, though its certificate does not allow it to sign lists.

Revoking needs a serial number, and a stolen machine does not give its certificate back. So the CA now keeps a copy of each. Signing took 32 ms a request on a busy disk, over 200 of them, and revoking all 200 took 51 ms.

**A wrong guess.** The commands for many hosts first looked up every epoch, and refused a list with one that was unknown. But after `cell recover`, a loss must be declared for epochs that the cell has forgotten. The runbook said so, and `declare-lost` now leaves that to the cell.
