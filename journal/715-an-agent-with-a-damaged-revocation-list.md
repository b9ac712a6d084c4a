# An agent with a damaged revocation list

A lead said that an agent exits if its `crl.pem` is cut short. A model tried it on real processes, and no code changed.

- A running agent goes on saving, as the manual says.
- An agent that starts with such a file exits 1 and names it. It has no earlier set of files to go by, and the list may revoke a replica. It confirms no event, so none is lost. The manual promised nothing of such a start, and now says that it fails.
- A joined host starts all the same, since its next renewal replaces the file (bug 2404).
