# mends1-3: a fold believed a disk that read nothing right

**Found by** the independent check of the fix 036cc7ff.

**How it showed.** Three disks garbled their reads for some seconds under a load of writes. Afterwards blocks that nobody had touched gave EIO for good.

**Cause.** With no room for more loose checksums, a fold wrote a page whose twins both read wrong as damaged.

**Fix.** It first reads the label, and then both twins again. If the label is wrong too, the page is left, as after an error. The store may then become faulty, which loses nothing.

**Tests.** `misreads::no_page_is_given_up_while_the_label_is_wrong_too`, in the store.

**Attacked.** With 7,000 chunks that test overflows the image. The store became faulty, and every block read right once it was opened again.
