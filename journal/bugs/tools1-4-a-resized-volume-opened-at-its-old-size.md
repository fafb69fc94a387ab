# tools1-4: a client that connected after a resize got the old size

**Found by** the independent check of the operator's tools after 62589170.

**How it showed.** While another client held the volume, about 80 of 100 NBD clients that connected straight after `volume resize` were told the old size.

**Cause.** The order was answered before the volume's gateways had heard of it.

**Fix.** The leader answers once every holder that is up has heeded the change, or after 3 s. A gateway that is out of the monitors' reach is not waited for, and `volume info` still lists it as unaware.

**Test.** `a_client_that_connects_after_a_resize_has_returned_gets_the_new_size`.

**Cost.** A resize takes up to 3 s if a holder has just fallen silent.
