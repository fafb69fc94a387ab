# leads-5: the hook did not see another machine's gateway (k-63)

**Found by** the independent check of untried leads at 62589170.

**How it showed.** Such a domain had no attachment, and its outdated image was restored.

**Cause.** The hook passed over every NBD server that it did not know.

**Fix.** It sends each a question that opens nothing, and refuses a gateway's writable volume unless the name has a token. The earlier fear that a server would take the visitor for its only client was wrong for qemu-nbd. A block device of the host is still not seen.

**Test.** `another_gateways_volume_needs_a_token_and_any_other_server_is_left_unharmed`.

**Cost.** Such a domain needs an attachment from its operator. Any NBD server that stays silent for 20 s keeps its domain from starting.
