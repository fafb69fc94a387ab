# field-6b: Cinder's older calls could not bring a multiattach volume to a second host

**Found by** a rerun of the control of field-6's script. Release 0.3 had served it.

**How it showed.** The attachment was refused, with "one cannot be moved".

**Cause.** The fix of fronts3-6 took any second host that had no new record for the update of an old one. The older calls make their record only afterwards.

**Fix.** They first set the volume's status to `attaching`. The driver lets the host in if that is so and no record accounts for it.

**Test.** `field/an-older-style-detach-cuts-off-the-neighbour.py` with `control`.

**Cost.** The update of a record to another host passes if it comes during such a reservation.
