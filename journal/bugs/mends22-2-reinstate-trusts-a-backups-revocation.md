# mends22-2: `credential reinstate` trusts a backup's revocation

**Found by** [an attempt to break](../checks/mends22.md) the fix of [tools4-4](tools4-4-reinstate-revived-a-superseded-certificate.md). It broke P133.

**How it showed.** The monitors were backed up while a gateway was revoked. It was reinstated, renewed its credential, and was revoked again. After a restore, `reinstate` said that it was a member again.
It stayed shut out, and its certificate from before the renewal had become good. That showed in 3 of 3 runs, and on 37bc1576. Without the renewal, 2 of 2 passed.

**Cause.** `to_reinstate` takes back any certificate that the backup holds as revoked by name. The backup cannot know that a later one has superseded it.

**Fix.** A restore that finds a revoked serial number which its backup does not know forgets which revocations were by name. `reinstate` then refuses, and names `credential issue`.

**Cost.** The nodes do not know whose that number is, so every member that was revoked in the backup needs a new credential.

**Test.** `rescue/reinstate-still-revives-a-superseded-certificate.py`.
