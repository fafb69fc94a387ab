#!/usr/bin/python3
"""`volume create --count 2500` and `volume clone --count 2500` meet one name that is taken. Each fails, says only
that, and has made 1,000 volumes. The control uses counts of 500."""

import re

from admin import Cluster
from rig import CONTROL, verdict

c, count, unreported = Cluster(), 500 if CONTROL else 2500, []
c.run("volume", "create", "base", f"vm-{count // 2}", f"copy-{count // 2}", "--size", "4M")
c.run("snapshot", "create", "base@gold")
for words in (["create", "vm", "--size", "4M"], ["clone", "base@gold", "copy"]):
    before = len(c.json("volume", "list"))
    done = c.attempt("volume", *words, "--count", count)
    assert done.returncode, "a name was given twice"
    made = len(c.json("volume", "list")) - before
    if made and re.fullmatch(r"error: volume \S+ already exists\s*", done.stderr):
        unreported.append(f'`{words[0]}` said "{done.stderr.strip()}", and made {made} volumes')
verdict(unreported, "; ".join(unreported) or "neither refused command made a volume without saying so")
