# A role's `client_encoding` garbled names

**How it showed.** A tenant's name was stored wrongly, or could not be stored, which ended billing.

**Found by.** The review of release 0.2.0.

**Cause.** The driver sends UTF-8, and did not say so.

**Fix and cost.** Every connection sets `client_encoding`. Names that were garbled before stay as they are.

**Tests.** `TestNamesAreSentAsUTF8WhateverTheRoleSays`.
