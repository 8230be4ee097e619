"""Disk faults for run_load.py: failing system calls, and a power loss on a real ext4. Requires root, gcc and mkfs.ext4."""

from __future__ import annotations

import fcntl
import os
import shutil
import struct
import subprocess
import sys
import tempfile
from pathlib import Path

from netlab import LabNode

sys.path.append(str(Path(__file__).resolve().parent.parent / "storage"))
from storage_support import DiskFaults  # noqa: E402

__all__ = ["DiskFaults", "Ext4Volume", "enter_private_mount_namespace"]

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_LOGFLUSH, EXT4_GOING_FLAGS_NOLOGFLUSH = 1, 2
NAMESPACE_VARIABLE = "BALTIC_PRIVATE_MOUNTS"


def enter_private_mount_namespace() -> None:
    """Executes this program again in a new mount namespace, so that an unmount reaches every process that has the mount."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        script = 'mount --make-rshared / && exec "$@"'
        os.execvp("unshare", ["unshare", "--mount", "sh", "-c", script, "sh", sys.executable, *sys.argv])


class Ext4Volume:
    """Moves the data directory of the stopped node to an ext4 image in memory. Requires enter_private_mount_namespace."""

    def __init__(self, node: LabNode, size_mib: int) -> None:
        self.mount_point = node.cluster.directory / f"{node.name}-volume"
        self.mount_point.mkdir()
        self.image = tempfile.NamedTemporaryFile(prefix="baltic-ext4-", dir="/dev/shm")  # noqa: SIM115
        self.image.truncate(size_mib << 20)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", "-N16384", self.image.name], check=True)
        self.mount_image()
        shutil.move(node.data_directory, self.mount_point)
        node.data_directory = self.mount_point / node.name
        node.store_directory = node.data_directory / "store"
        self.sync_files()

    def mount_image(self) -> None:
        subprocess.run(["mount", "-o", "loop,commit=300,noauto_da_alloc", self.image.name, str(self.mount_point)], check=True)

    def sync_files(self) -> None:
        subprocess.run(["sync", "-f", str(self.mount_point)], check=True)

    def set_frozen(self, is_frozen: bool) -> None:
        """Blocks or unblocks all writes, as a volume snapshot does."""
        subprocess.run(["fsfreeze", "--freeze" if is_frozen else "--unfreeze", str(self.mount_point)], check=True)

    def cut_power(self, commits_journal: bool) -> None:
        """Discards the unsynced data, and the uncommitted metadata unless commits_journal. No process may use the volume."""
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            flags = EXT4_GOING_FLAGS_LOGFLUSH if commits_journal else EXT4_GOING_FLAGS_NOLOGFLUSH
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", flags))
        finally:
            os.close(descriptor)
        subprocess.run(["umount", str(self.mount_point)], check=True)
        self.mount_image()

    def close(self) -> None:
        subprocess.run(["umount", str(self.mount_point)], check=False)
        self.image.close()
