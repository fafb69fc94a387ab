"""A generator of `bench/fleet`, which keeps its volumes open from one scene to the next."""

import json
import subprocess
from contextlib import suppress
from pathlib import Path
from typing import Any


class Load:
    def __init__(self, program: Path, gateways: list[str], prefix: str, volumes: int, size: str) -> None:
        argv = [program, "bench", "--runs-from-stdin", "--overwrite", "--gateway", ",".join(gateways)]
        argv += ["--prefix", prefix, "--volumes", str(volumes), "--size", size]
        self.gateways, self.has_failed = gateways, False
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(list(map(str, argv)), stdin=pipe, stdout=pipe, stderr=pipe, text=True)

    def can_go_on(self, gateways: list[str]) -> bool:
        """It does not reconnect, so after a failure the next scene needs another."""
        return gateways == self.gateways and not self.has_failed

    def run(self, *words: Any) -> dict[str, Any]:
        """The report of `ballast bench` with these options, or its error."""
        assert self.process.stdin and self.process.stdout
        with suppress(BrokenPipeError):
            print(json.dumps(list(map(str, words))), file=self.process.stdin, flush=True)
        line = self.process.stdout.readline()
        report: dict[str, Any] = json.loads(line) if line else {"error": self.close()[-500:]}
        self.has_failed = bool(report.get("complaints", True))
        return report

    def close(self) -> str:
        """Returns what it had to complain of."""
        return self.process.communicate()[1] if self.process.returncode is None else ""
