"""A cluster whose monitors are asked through the admin API, and whose state may lie on a faulty disk."""

import http.client
import json
import os
import socket
import ssl
import tempfile
import threading
from urllib.parse import quote

import rig
from rig import DIR, MIB, fault_disk, give_up

threading.excepthook = lambda it: give_up(it.exc_type, it.exc_value, it.exc_traceback)


def together(*works):
    """Runs the functions at once, and returns what each did."""
    results = [None] * len(works)
    threads = [threading.Thread(target=lambda at=at, work=work: results.__setitem__(at, work())) for at, work in enumerate(works)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return results


class Cluster(rig.Cluster):
    def __init__(self):
        super().__init__(size="512M")
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.load_verify_locations(f"{self.dir}/credentials/authority.pem")
        self.tls.load_cert_chain(f"{self.dir}/credentials/admin.pem")

    def until_all_vote(self, seconds=40):
        return self.until(lambda it: all(m["state"] in ("leader", "follower") for m in it["monitors"]), seconds)

    def connect(self, host, timeout=8):
        link = http.client.HTTPConnection("monitor.ballast", timeout=timeout)
        link.auto_open = False
        plain = socket.create_connection((host, 7401), timeout)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.sock = self.tls.wrap_socket(plain, server_hostname="monitor.ballast")
        return link

    def api(self, host, method, path, body=None, key=None, timeout=8):
        """One request to one monitor's admin API: the status and the answer, or 0 if none came."""
        try:
            link = self.connect(host, timeout)
            headers = {"content-type": "application/json", **({"idempotency-key": key} if key else {})}
            link.request(method, "/v1/" + quote(path), None if body is None else json.dumps(body), headers)
            answer = link.getresponse()
            data = answer.read()
            link.close()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)
        try:
            return answer.status, json.loads(data)
        except ValueError:
            return answer.status, data

    def state_file(self, name):
        return self.all[name]["state"] + "/monitor.redb"

    def give_fault_disk(self, name):
        """Restarts a monitor with its state file on a FUSE disk. Returns the function that gives that disk a command."""
        self.terminate(name)
        os.rename(self.state_file(name), image := tempfile.mkdtemp(dir=DIR) + "/image")
        os.truncate(image, 16 * MIB)
        folder = fault_disk(image)
        os.symlink(folder / "disk", self.state_file(name))
        self.start(name)
        assert self.until_all_vote() and os.path.islink(self.state_file(name)), "the monitor did not take the FUSE disk"
        return lambda line: (folder / "ctl").write_text(line + "\n")
