"""Runs Debian's nginx as a reverse proxy of a node's API, in the script's network namespace."""

from __future__ import annotations

import http.client
import shutil
import socket
import subprocess

from clients_support import wait_for_condition
from cluster import LOOPBACK_HOST, Node, require_condition


class ReverseProxy:
    """A single nginx process. Its location has only proxy_pass and location_directives."""

    def __init__(self, node: Node, location_directives: str = "") -> None:
        executable = shutil.which("nginx") or shutil.which("nginx", path="/usr/sbin")
        require_condition(executable, "nginx is not installed; install Debian's nginx-light")
        self.node = node
        self.port = node.cluster.reserve_ports()[1]
        directory = node.cluster.directory / f"nginx-{self.port}"
        directory.mkdir()
        temporary_paths = " ".join(f"{kind}_temp_path {directory}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        (directory / "nginx.conf").write_text(f"""
            daemon off; master_process off; user root; pid {directory}/pid;
            events {{}}
            http {{
              access_log off; {temporary_paths}
              server {{
                listen {LOOPBACK_HOST}:{self.port};
                location / {{ proxy_pass http://{LOOPBACK_HOST}:{node.http_port}; {location_directives} }}
              }}
            }}""")
        node.cluster._processes.append(subprocess.Popen([executable, "-e", directory / "error.log", "-c", directory / "nginx.conf"]))
        wait_for_condition(self._is_listening, "nginx is not listening", 10)

    def _is_listening(self) -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((LOOPBACK_HOST, self.port)) == 0

    def open_response(self, path: str, headers: dict[str, str] | None = None, timeout_s: float = 45) -> http.client.HTTPResponse:
        """Sends an HTTP/1.1 GET to the proxy, and returns the response with its body unread."""
        connection = http.client.HTTPConnection(LOOPBACK_HOST, self.port, timeout=timeout_s)
        connection.request("GET", path, headers={**self.node.get_authorization_header(), **(headers or {})})
        return connection.getresponse()
