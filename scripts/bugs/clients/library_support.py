"""Drives an application of the Java library, LibraryShell, from a script."""

from __future__ import annotations

import json
from typing import Any

from clients_support import JavaProgram, enroll_device
from cluster import Cluster, Node, require_condition

START_CURSOR = "0-00000000"
DEVICE_STREAM = "*"


def is_failure(result: Any) -> bool:
    return isinstance(result, dict) and "error" in result


class LibraryApplication:
    """A phone whose node runs inside LibraryShell. The command `start` starts that node, which follows `crew`."""

    def __init__(self, cluster: Cluster, contact: Node) -> None:
        self.device = enroll_device(cluster)
        self._contact = contact
        self.start_process()

    def start_process(self) -> None:
        self.program = JavaProgram(self.device.cluster, "LibraryShell", self.device.data_directory, self._contact.udp_address)

    def kill_process(self) -> None:
        self.program.process.kill()
        self.program.process.wait()

    def try_command(self, *words: object) -> Any:
        """Returns the command's result, or its failure as {"error", "message"}."""
        self.program.send_command(" ".join(map(str, words)))
        return json.loads(self.program.read_value("result"))

    def run_command(self, *words: object) -> Any:
        result = self.try_command(*words)
        require_condition(not is_failure(result), f"{words} failed: {result}")
        return result
