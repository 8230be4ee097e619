#!/usr/bin/env python3
"""Runs random operator tasks on the holders of attachments, and requires three true holders of each attachment after every task.

Usage: attachment_holder_load.py SEED [--duration S] [--tasks a,b,...]
The task `rollback` runs a node on release 0.2.0 for a few seconds, on the same data directory.
"""

import argparse
import os
import random
import shutil
import sys
import time

from attachment_support import delete_attachment, fetch_attachment, get_attachment_status, put_attachment
from audit_client import follow_channel, run_authority_command
from netlab import CHANNEL, Lab, start_connected, wait_until_connected
from operator_support import get_launcher, poll_condition, require_promise, run_case, run_cli

parser = argparse.ArgumentParser()
parser.add_argument("seed", type=int)
parser.add_argument("--duration", type=float, default=200)
parser.add_argument("--tasks", default="put,put,put,delete,retire,retire,revoke,erase,backup,backup,restore,restore,omit_state,limit,kill,stop,start,rollback")
OPTIONS = parser.parse_args()
REPLACEMENT_TIMEOUT_S = 100


def run_scenario(lab: Lab) -> str:
    generator = random.Random(OPTIONS.seed)
    start_time = time.monotonic()

    def add_node():
        return lab.add_contact(f"n{len(lab.nodes)}", device_class=generator.choice(["phone", "laptop"]))

    nodes = [add_node() for _ in range(7)]
    start_connected(nodes)
    attachments, backups, stopped_nodes, limited_nodes = [], {}, [], []

    def log_event(text):
        print(f"{time.monotonic() - start_time:6.1f} {text}", flush=True)

    def list_holders(content_size):
        """Each attachment has its own size."""
        return [node for node in [*nodes, *stopped_nodes]
                if any(path.suffix.endswith("pinned") and path.stem == file_stems[content_size] for path in node.store_directory.glob("attachments/*"))]

    def list_problems():
        problems = []
        for reference, content, author in attachments:
            holders = list_holders(len(content))
            status = get_attachment_status(author, reference) if author in nodes else {}
            if len(holders) < 3:
                problems.append(f"{len(content)} of {author.name} has the holders {[node.name for node in holders]}; {status}")
            elif status.get("state") == "stored" or not set(status.get("holders", [])) <= {node.id for node in holders}:
                problems.append(f"{len(content)} of {author.name} is {status}, and held by {[(node.name, node.id) for node in holders]}")
        return problems

    def start_node(node):
        node.start_process()
        wait_until_connected(nodes)

    file_stems = {}
    while time.monotonic() - start_time < OPTIONS.duration:
        task, node = generator.choice(OPTIONS.tasks.split(",")), generator.choice(nodes)
        if (task == "restore" and node not in backups) or (task == "stop" and stopped_nodes) or (task == "start" and not stopped_nodes):
            continue
        log_event(f"{task} {stopped_nodes[0].name if task == 'start' else node.name}")
        if task == "put":
            content = os.urandom(1000 + len(attachments))
            known_paths = set(node.store_directory.glob("attachments/*.own"))
            reply = put_attachment(node, content)
            require_promise(reply["state"] == "saved", f"{node.name}: a put returned {reply}")
            file_stems[len(content)] = (set(node.store_directory.glob("attachments/*.own")) - known_paths).pop().stem
            attachments.append((reply["reference"], content, node))
        elif task == "delete":
            for reference, content, author in attachments:
                if author is node and node not in list_holders(len(content)):
                    delete_attachment(node, reference)
        elif task in ("retire", "revoke", "erase"):
            if task == "retire":
                result = run_cli(node, "retire", "--timeout-s", "100")
                require_promise(result.returncode == 0, f"{node.name}: retire exited with {result.returncode}: {result.stderr}")
            node.stop_process()
            node.erase_store()
            if task == "revoke":
                nodes.remove(node)
                run_authority_command(lab, nodes[0], "device", "revoke", node.id)
                node = add_node()
                nodes.append(node)
            start_node(node)
        elif task in ("backup", "restore", "omit_state", "kill"):
            node.kill_process() if task == "kill" else node.stop_process()
            if task == "backup":
                backups[node] = shutil.copytree(node.store_directory, lab.directory / f"backup-{time.monotonic_ns()}")
            elif task == "restore":
                shutil.rmtree(node.store_directory)
                shutil.copytree(backups[node], node.store_directory)
            elif task == "omit_state":
                (node.store_directory / "state").unlink()
            start_node(node)
        elif task == "limit":
            for other in set(limited_nodes) & set(nodes):
                follow_channel(other, CHANNEL, priority="normal")
                limited_nodes.remove(other)
            if not limited_nodes:
                follow_channel(node, CHANNEL, priority="on-demand")
                limited_nodes.append(node)
                time.sleep(3)
        elif task == "stop":
            node.stop_process()
            nodes.remove(node)
            stopped_nodes.append(node)
        elif task == "start":
            nodes.append(stopped_nodes.pop())
            start_node(nodes[-1])
        elif task == "rollback":
            node.stop_process()
            launcher, lab.launcher = lab.launcher, get_launcher("BALTIC_0_2_0")
            start_node(node)
            lab.launcher = launcher
            time.sleep(2)
            node.stop_process()
            start_node(node)
        poll_condition(lambda: not list_problems(), REPLACEMENT_TIMEOUT_S)
        problems = list_problems()
        require_promise(not problems, f"{len(problems)} problems: {problems[:3]}")
    for reference, content, _ in attachments:
        result = fetch_attachment(generator.choice(nodes), reference, content)
        require_promise(result == "ok", f"the get of a saved attachment returned {result}")
    return f"{len(attachments)} attachments"


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))
