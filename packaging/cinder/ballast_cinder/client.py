"""A client of Ballast's admin API.

Any monitor can answer, and a request that is repeated under the same key takes effect once. So the
client does not work out which monitors are well: it asks each in turn until one answers.
"""

import hashlib
import http.client
import json
import secrets
import socket
import ssl
import time
import tomllib
import urllib.parse
from pathlib import Path

# The name in every monitor's certificate.
ANY_MONITOR = "monitor.ballast"
# An order names the monitors' last restore, which it learns by being refused once.
RESTORE = "Ballast-Restore"
# In seconds. A monitor that is up answers within ten, if only to say that it has no quorum.
CONNECT_LIMIT = 2
ANSWER_LIMIT = 12
GIVE_UP_AFTER = 60
RETRY_AFTER = 0.2


class Error(Exception):
    """The request has failed. Unless a subclass says more, it may yet take effect."""


class NotFound(Error):
    """What the request names does not exist."""


class Conflict(Error):
    """The request makes sense, but not as the cluster stands."""


class Client:
    """Reads a cluster's directory anew for each request, so that its files can be replaced."""

    def __init__(self, directory, credential):
        self._directory = Path(directory)
        self._credential = self._directory / credential
        # Counts the failures, so that a request begins with the monitor that last answered.
        self._turn = 0

    def get(self, *path):
        return self._request("GET", path, None)

    def post(self, *path, body):
        return self._request("POST", path, json.dumps(body))

    def _request(self, method, path, body):
        url = "/".join(["/v1", *(urllib.parse.quote(part, safe="") for part in path)])
        key = f"{secrets.randbits(64)}@{time.time_ns() // 1_000_000}"
        headers = {"Content-Type": "application/json", "Idempotency-Key": key, RESTORE: "?"}
        monitors, tls = self._load()
        deadline = time.monotonic() + GIVE_UP_AFTER
        while True:
            turn = self._turn
            try:
                status, restore, answer = _exchange(monitors[turn % len(monitors)], tls, method, url, body, headers)
            except (OSError, http.client.HTTPException) as error:
                status, restore, answer = None, None, str(error)
            if restore and headers[RESTORE] == "?":
                headers[RESTORE] = restore
                continue
            if status == http.client.OK:
                return json.loads(answer)
            if status not in (None, http.client.SERVICE_UNAVAILABLE):
                kinds = {http.client.NOT_FOUND: NotFound, http.client.CONFLICT: Conflict}
                raise kinds.get(status, Error)(_problem(answer))
            if time.monotonic() > deadline:
                raise Error(f"no monitor with a quorum answered: {_problem(answer)}")
            self._turn = turn + 1
            time.sleep(RETRY_AFTER)

    def _load(self):
        try:
            # Some editors begin a file with a byte-order mark.
            addresses = tomllib.loads((self._directory / "client.toml").read_text("utf-8-sig"))["monitors"]
            monitors = [urllib.parse.urlsplit(f"//{address}") for address in addresses.values()]
            # A credential's file holds its key, its certificate and the cluster's authority.
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            tls.load_cert_chain(self._credential)
            tls.load_verify_locations(self._credential)
        except (OSError, KeyError, ValueError) as error:
            raise Error(f"cannot read client.toml in {self._directory}, or {self._credential}: {error}") from error
        # The API is on the port after a monitor's own.
        return [(monitor.hostname, monitor.port + 1) for monitor in monitors], tls


def _exchange(monitor, tls, method, url, body, headers):
    with socket.create_connection(monitor, CONNECT_LIMIT) as plain:
        with tls.wrap_socket(plain, server_hostname=ANY_MONITOR) as secure:
            secure.settimeout(ANSWER_LIMIT)
            connection = http.client.HTTPConnection(ANY_MONITOR)
            connection.sock = secure
            connection.request(method, url, body, headers)
            response = connection.getresponse()
            return response.status, response.getheader(RESTORE), response.read().decode()


def _problem(answer):
    try:
        return json.loads(answer)["error"]
    except (ValueError, KeyError, TypeError):
        return answer


def unknown_holder(nqn: str) -> str:
    """What a restore of the monitors calls a host of which the nodes have kept only a hash. That hash is part of their format."""
    name = nqn.encode()
    length = [len(name)] if len(name) < 128 else [len(name) % 128 + 128, len(name) // 128]
    return "unknown-" + hashlib.sha256(bytes(length) + name).digest()[3::-1].hex()
