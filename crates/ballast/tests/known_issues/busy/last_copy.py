"""What the scripts about a group of real size share."""

from rig import GIB
from tenants import CHUNK


def apart(c, volumes, size):
    """A group that holds no chunk of the volumes v0, v1 and so on, and its members."""
    used = {c.json("volume", "locate", f"v{v}", at)["group"] for v in range(volumes) for at in range(0, size, CHUNK)}
    c.run("volume", "create", "finder", "--size", "4G")
    at = next(at for at in range(0, 4 * GIB, CHUNK) if c.json("volume", "locate", "finder", at)["group"] not in used)
    return c.json("volume", "locate", "finder", at)["group"], at
