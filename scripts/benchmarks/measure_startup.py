#!/usr/bin/env python3
"""Times `node run` from launch to its first UDP packet, alternating between launchers. Linux only.

A launcher may carry JVM options after a space, as in './baltic -Xshare:off'. Each launcher has its
own device, whose only contact is a socket of this script.
"""

import argparse
import os
import socket
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

TIMEOUT_S = 60


def enroll_device(launcher: str, directory: Path) -> Path:
    authority, data = directory / "authority", directory / "device"
    for arguments in (
        ["deployment", "create", str(authority)],
        ["device", "enroll", "--deployment", str(authority), "--data", str(data), "--class", "phone"],
    ):
        subprocess.run([launcher, *arguments], check=True, stdout=subprocess.DEVNULL)
    return data


def read_cpu_ms(pid: int) -> float:
    tasks = Path(f"/proc/{pid}/task").iterdir()
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e6


def read_rss_mb(pid: int) -> float:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") / 1e6


def measure_start(variant: str, data: Path) -> dict[str, float]:
    launcher, _, jvm_options = variant.partition(" ")
    with socket.socket(type=socket.SOCK_DGRAM) as contact:
        contact.bind(("127.0.0.1", 0))
        contact.settimeout(TIMEOUT_S)
        command = [launcher, "node", "run", "--data", str(data), "--listen", "127.0.0.1:0", "--firewall", "cone"]
        command += ["--contact", f"127.0.0.1:{contact.getsockname()[1]}", "--follow", "a", "--follow", "b"]
        start_time = time.monotonic()
        process = subprocess.Popen(command, env={**os.environ, "BALTIC_JAVA_OPTS": jvm_options}, stderr=subprocess.PIPE)
        try:
            contact.recv(2048)
            result = {"packet_ms": (time.monotonic() - start_time) * 1000, "packet_cpu_ms": read_cpu_ms(process.pid)}
            assert process.stderr is not None
            next(line for line in process.stderr if b"listens on" in line)
            result["api_ms"] = (time.monotonic() - start_time) * 1000
            return {**result, "api_cpu_ms": read_cpu_ms(process.pid), "rss_mb": read_rss_mb(process.pid)}
        finally:
            process.kill()
            process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launchers", nargs="+")
    parser.add_argument("--runs", type=int, default=11)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        devices = {
            variant: enroll_device(variant.split(" ")[0], Path(directory, str(index)))
            for index, variant in enumerate(options.launchers)
        }
        # The first round creates the stores, and is not counted.
        rounds = [
            {variant: measure_start(variant, data) for variant, data in devices.items()}
            for _ in range(options.runs + 1)
        ][1:]
    for variant in devices:
        series = {name: [results[variant][name] for results in rounds] for name in rounds[0][variant]}
        cells = (f"{name} {statistics.median(v):.0f} ({min(v):.0f}-{max(v):.0f})" for name, v in series.items())
        print(f"{variant}\n  " + "  ".join(cells))


if __name__ == "__main__":
    main()
