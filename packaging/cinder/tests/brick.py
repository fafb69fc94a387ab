"""Does on a compute host what Nova asks of os-brick, to connect, extend or disconnect a volume.

It takes one request after another from a pipe, since Python is slow to start under emulation.
"""

import json

import os_brick
from os_brick import privileged
from os_brick.initiator import connector
from oslo_concurrency import lockutils
from oslo_config import cfg

# It is root already.
privileged.default.set_client_mode(False)
lockutils.set_defaults("/run")
os_brick.setup(cfg.CONF)
# Nova remembers each volume's device.
paths = {}


def perform(verb, properties):
    brick = connector.InitiatorConnector.factory(properties["driver_volume_type"], root_helper=None)
    if verb == "connect":
        paths[properties["target_nqn"]] = brick.connect_volume(properties)["path"]
        return paths[properties["target_nqn"]]
    properties["device_path"] = paths[properties["target_nqn"]]
    if verb == "extend":
        return brick.extend_volume(properties)
    return brick.disconnect_volume(properties, None)


while True:
    with open("/run/brick-request") as request:
        verb, properties = request.read().split(maxsplit=1)
    result = perform(verb, json.loads(properties))
    with open("/run/brick-answer", "w") as answer:
        print(result, file=answer)
