"""A stand-in for Nova's list of migrations, on loopback. Cinder's own client asks it."""

import json
import threading
from datetime import datetime, timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import parse_qs, urlparse

from keystoneauth1 import loading
from oslo_config import cfg


def serve(*moves):
    """Each is an instance, a type, a status, and perhaps how many days ago it began."""

    def describe(instance, kind, status, days=0):
        began = (datetime.utcnow() - timedelta(days)).isoformat()
        return {"id": 1, "instance_uuid": instance, "migration_type": kind, "status": status, "created_at": began}

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            url = urlparse(self.path)
            assert url.path == "/os-migrations", url
            own = [it for it in moves if [it[0]] == parse_qs(url.query)["instance_uuid"]]
            listed = [describe(*it) for it in own]
            self.send_response(200), self.end_headers()
            self.wfile.write(json.dumps({"migrations": listed}).encode())

    server = HTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cfg.CONF.register_opts(loading.get_auth_plugin_conf_options("admin_token"), group="nova")
    for key, value in {"auth_type": "admin_token", "endpoint": f"http://127.0.0.1:{server.server_port}", "token": "any"}.items():
        cfg.CONF.set_override(key, value, group="nova")
