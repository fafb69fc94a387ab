# k-87: volumes from 0.2 can share a serial number

**This bug is open.** An outside reading of 0.3 named it.

Two volumes from 0.2 whose names agree in their first 20 bytes have one serial number. Any fix changes the number of one of them, and a guest that mounts by that number then fails to boot.
P123 promises that an existing number does not change, so Ballast cannot do it unasked. Renaming one of the two gives it a new number. [Serial numbers](serial-numbers.md) has the options.

**Test.** `volumes_of_format_7_whose_names_begin_alike_have_different_serial_numbers` is expected to fail.
