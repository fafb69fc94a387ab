# mends17-3: a replaced VM's image is restored onto a token

**This bug is open.** [An attempt to break a fix](../checks/mends17.md) found it, and gives its cause and a fix to try. None has been tried yet.

A domain whose disk has a token is replaced, and only then saved. The save does not name the token, so the monitors vouch for the image, and it overwrites the successor's data when it is restored with a new token. The fix of fronts3-7 left this case.

**Test.** `leads/a-replaced-vms-image-is-restored-onto-a-token.py` is expected to fail.
