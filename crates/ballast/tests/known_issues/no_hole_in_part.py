"""Write-zeroes with NO_HOLE does not keep the space of a block that it covers only in part."""

import nbd
from rig import Cluster, verdict

cluster = Cluster("--nodes", 3)
cluster.run("volume", "create", "disk", "--size", "1M")
client = nbd.NBD()
client.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
client.connect_uri(cluster.uri("disk"))
client.zero(512, 0, nbd.CMD_FLAG_NO_HOLE)
extents = []
client.block_status(4096, 0, lambda _context, _offset, found, _error: extents.extend(found))
_length, flags = extents[:2]
is_hole = flags & nbd.STATE_HOLE
verdict(is_hole, "the block is still a hole" if is_hole else "the block has its space")
