"""The project's QEMU, from $REPOSITORY/target/guest, with no guest. Requests are made through its block layer."""

import json
import os
import socket
from pathlib import Path

from rig import DIR, spawn, until

GUEST = Path(os.environ["REPOSITORY"]) / "target/guest"


class Qemu:
    def __init__(self, name, *options):
        self.process = spawn(
            name,
            GUEST / "qemu/qemu-system-x86_64",
            "-L",
            GUEST / "qemu",
            "-nodefaults",
            "-display",
            "none",
            "-S",
            "-qmp",
            f"unix:{name}.qmp,server=on,wait=off",
            *options,
            env={"QEMU_MODULE_DIR": str(GUEST / "qemu")},
        )
        link = socket.socket(socket.AF_UNIX)
        assert until(lambda: link.connect_ex(f"{name}.qmp") == 0, 20), (DIR / f"{name}.log").read_text()
        self.qmp = link.makefile("rw")
        assert self.qmp.readline(), (DIR / f"{name}.log").read_text()
        self.ask("qmp_capabilities")

    def ask(self, order, **arguments):
        print(
            json.dumps({"execute": order, "arguments": {k.replace("_", "-"): v for k, v in arguments.items()}}), file=self.qmp, flush=True
        )
        answer = next(it for it in map(json.loads, self.qmp) if "event" not in it)
        assert "return" in answer, answer
        return answer["return"]
