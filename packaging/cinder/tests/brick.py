"""Does on a compute host what Nova asks of os-brick, to connect, extend or disconnect a volume.

It takes one request after another from a pipe, since Python is slow to start under emulation.
"""

import json

from os_brick import privileged
from os_brick.initiator import connector
from oslo_concurrency import lockutils

# It is root already.
privileged.default.set_client_mode(False)
lockutils.set_defaults("/run")


def perform(verb, properties):
    brick = connector.InitiatorConnector.factory(properties["driver_volume_type"], root_helper=None)
    if verb == "connect":
        return brick.connect_volume(properties)["path"]
    if verb == "extend":
        return brick.extend_volume(properties)
    return brick.disconnect_volume(properties, None)


while True:
    with open("/run/brick-request") as request:
        verb, properties = request.read().split(maxsplit=1)
    with open("/run/brick-answer", "w") as answer:
        print(perform(verb, json.loads(properties)), file=answer)
