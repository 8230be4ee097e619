#!/usr/bin/env python3
"""Runs random roster commands, policies, posts and attachments while nodes change their release, and checks each step against a model.

Usage: roster_upgrade_load.py SEED [--old VARIABLE] [--duration S] [--all-at-once] [--tasks a,b,...]
The nodes start on the release in VARIABLE. The task `switch` moves one node between that release and this build, on the same data directory.
With --all-at-once, all nodes are upgraded together after half of the duration, as the releases before 0.2.0 require.
"""

import argparse
import json
import os
import random
import shutil
import sys
import time

from attachment_support import fetch_attachment, put_attachment
from audit_client import follow_channel, get_channel_path, get_progress, get_roster, post_text, set_membership
from netlab import CHANNEL, Lab, start_connected
from operator_support import (
    get_launcher, get_post_state, poll_condition, require_promise, run_case, run_cli, stop_nodes, try_read_messages,
)

parser = argparse.ArgumentParser()
parser.add_argument("seed", type=int)
parser.add_argument("--old", default="BALTIC_0_2_0")
parser.add_argument("--duration", type=float, default=150)
parser.add_argument("--all-at-once", action="store_true")
parser.add_argument("--never-appoint-removed", action="store_true", help="avoids reappointment_removes_member.py")
parser.add_argument("--tasks", default="post,post,post,add,add,add,remove,remove,appoint,appoint,switch,switch,switch,retention,attach,erase,revoke,offline_post,stop,start,backup,restore,appoint_other")
OPTIONS = parser.parse_args()
STEP_TIMEOUT_S = 70


class LauncherView:
    def __init__(self, lab, launcher):
        self.lab, self.launcher = lab, launcher

    def __getattr__(self, name):
        return getattr(self.lab, name)


def run_scenario(lab: Lab) -> str:
    generator = random.Random(OPTIONS.seed)
    new_launcher, old_launcher = lab.launcher, get_launcher(OPTIONS.old)
    lab.launcher = old_launcher
    start_time = time.monotonic()
    nodes = []
    for index in range(7):
        node = lab.add_node(f"n{index}", lab.attach_to_core(lab.create_host(f"n{index}")), index < 2, "laptop")
        node.cluster = LauncherView(lab, old_launcher)
        nodes.append(node)
    start_connected(nodes)
    names = {node.id: node.name for node in nodes}
    administrator = nodes[2]
    channel = json.loads(administrator.call_api("PUT", "/v1/private-channels/hr").body)["channel"]
    members, followers = [administrator], [administrator]
    posts, pending_posts, attachments, secret_texts = [], [], {}, {node.name: set() for node in nodes}
    authority = ["--deployment", str(lab.directory / "authority")]
    recorded_days, stopped_nodes, backups, excluded_appointees = None, [], {}, set()

    def describe_node(node):
        return node.name + ("(new)" if node.cluster.launcher == new_launcher else "(old)")

    def log_event(text):
        print(f"{time.monotonic() - start_time:6.1f} {text}", flush=True)

    def run_command(node, *arguments):
        result = run_cli(node, *arguments)
        require_promise(result.returncode == 0, f"{describe_node(node)}: {arguments[:2]} exited with {result.returncode}: {result.stderr}")

    def list_wrong_rosters():
        expected = (administrator.id, sorted(member.id for member in members))
        rosters = {describe_node(node): get_roster(node, channel) for node in followers if node in nodes}
        return {name: (names.get(roster["administrator"]), sorted(names[member] for member in roster["members"]))
                for name, roster in rosters.items() if (roster["administrator"], sorted(roster["members"])) != expected}

    def check_rosters():
        poll_condition(lambda: not list_wrong_rosters(), STEP_TIMEOUT_S)
        wrong_rosters = list_wrong_rosters()
        require_promise(not wrong_rosters, f"expected {administrator.name} {sorted(member.name for member in members)}, got {wrong_rosters}")

    def check_saved():
        for node, name, message_id in pending_posts:
            require_promise(poll_condition(lambda: get_post_state(node, name, message_id) == "saved", STEP_TIMEOUT_S),
                            f"{describe_node(node)}: a post in {name} is {get_post_state(node, name, message_id)}; {get_progress(node, name)}")
        pending_posts.clear()

    def read_texts(node, name):
        return [message["text"] for message in try_read_messages(node, name)[0]]

    def check_reads():
        for node in nodes:
            for name in [CHANNEL, channel] if node in members else [CHANNEL]:
                expected = sorted(text for post_channel, text in posts if post_channel == name)
                poll_condition(lambda: sorted(read_texts(node, name)) == expected, STEP_TIMEOUT_S)
                texts = read_texts(node, name)
                require_promise(sorted(texts) == expected, f"{describe_node(node)} reads {texts} of {expected}; {get_progress(node, name)}")
            if node in followers and node not in members:
                leaked = secret_texts[node.name] & set(read_texts(node, channel))
                require_promise(not leaked, f"the former member {describe_node(node)} reads {leaked}")

    def make_post(node):
        for name in (channel, CHANNEL):
            text = f"{node.name}-{len(posts)}"
            pending_posts.append((node, name, post_text(node, name, text, wait="stored")))
            posts.append((name, text))
            for other in [*nodes, *stopped_nodes]:
                if other not in members:
                    secret_texts[other.name].add(text)

    def restart_node(node, launcher):
        node.stop_process() if generator.random() < 0.5 else node.kill_process()
        node.cluster.launcher = launcher
        node.start_process()

    def appoint_member(appointee=None):
        nonlocal administrator
        candidates = [member for member in members if member in nodes]
        source = generator.choice(candidates)
        administrator = appointee or generator.choice([member for member in candidates if member not in excluded_appointees] or candidates)
        log_event(f"appoint {describe_node(administrator)} through {describe_node(source)}")
        run_command(source, "channel", "set-administrator", channel, administrator.id, *authority)

    def start_stopped_node():
        node = stopped_nodes.pop(0)
        log_event(f"start {describe_node(node)}")
        node.start_process()
        nodes.append(node)
        if node in members:
            make_post(node)
        check_rosters()

    is_upgraded = False
    while time.monotonic() - start_time < OPTIONS.duration:
        if OPTIONS.all_at_once and not is_upgraded and time.monotonic() - start_time > OPTIONS.duration / 2:
            while stopped_nodes:
                start_stopped_node()
            check_saved()
            check_reads()
            author = generator.choice(members)
            author.set_online(False)
            make_post(author)
            log_event(f"upgrade all, with unsaved posts of {author.name}")
            stop_nodes(nodes)
            for node in nodes:
                node.cluster.launcher = new_launcher
            start_connected(nodes)
            is_upgraded = True
            check_rosters()
            check_saved()
            check_reads()
        task, node = generator.choice(OPTIONS.tasks.split(",")), generator.choice(nodes)
        if task == "start" and stopped_nodes:
            start_stopped_node()
        other_launcher = old_launcher if node.cluster.launcher == new_launcher else new_launcher
        if task == "post" and node in members:
            log_event(f"post {describe_node(node)}")
            make_post(node)
        elif task == "offline_post" and node in members and not OPTIONS.all_at_once:
            log_event(f"offline post and switch {describe_node(node)}")
            node.set_online(False)
            make_post(node)
            restart_node(node, other_launcher)
        elif task == "add" and (node not in members or generator.random() < 0.2):
            log_event(f"add {describe_node(node)} by {describe_node(administrator)}")
            set_membership(administrator, channel, node, True)
            secret_texts[node.name].clear()
            members += [node] * (node not in members)
            followers += [node] * (node not in followers)
            follow_channel(node, channel)
        elif task == "remove" and len(members) > 1:
            node = generator.choice([member for member in members if member is not administrator])
            check_saved()
            check_reads()
            log_event(f"remove {describe_node(node)} by {describe_node(administrator)}")
            run_command(administrator, "channel", "remove-member", channel, node.id)
            members.remove(node)
            excluded_appointees.update([node] * OPTIONS.never_appoint_removed)
        elif task == "appoint":
            appoint_member()
        elif task == "appoint_other" and node not in members and node in followers and node not in excluded_appointees:
            appoint_member(node)
            secret_texts[node.name].clear()
            members.append(node)
        elif task == "stop" and len(nodes) > 5 and node is not administrator and not node.is_contact:
            check_saved()
            log_event(f"stop {describe_node(node)}")
            node.stop_process()
            nodes.remove(node)
            stopped_nodes.append(node)
        elif task == "backup" and node in followers:
            check_saved()
            log_event(f"back up {describe_node(node)}")
            node.stop_process()
            backups[node] = lab.directory / f"backup-{time.monotonic_ns()}"
            shutil.copytree(node.data_directory, backups[node])
            node.start_process()
        elif task == "restore" and node in backups and len([member for member in members if member in nodes]) > 1:
            check_saved()
            check_reads()
            log_event(f"restore {describe_node(node)}")
            node.stop_process()
            shutil.rmtree(node.data_directory)
            shutil.copytree(backups[node], node.data_directory)
            node.start_process()
            check_reads()
        elif task == "switch" and not OPTIONS.all_at_once:
            log_event(f"switch {describe_node(node)}")
            restart_node(node, other_launcher)
        elif task == "erase" and len(members) > 1 and generator.random() < 0.5:
            check_saved()
            log_event(f"erase {describe_node(node)}")
            node.stop_process()
            node.erase_store()
            node.start_process()
            check_reads()
        elif task == "revoke" and len(members) > 3 and len(nodes) > 5 and not stopped_nodes and not administrator.is_contact:
            check_saved()
            check_reads()
            log_event(f"revoke {describe_node(administrator)}")
            administrator.kill_process()
            for group in (nodes, members, followers):
                group.remove(administrator)
            run_command(generator.choice(members), "device", "revoke", "--force", administrator.id, *authority)
            appoint_member()
        elif task == "retention":
            day_count = generator.choice([0, 30, 60, 90])
            is_new = node.cluster.launcher == new_launcher
            if not is_new and recorded_days is not None and day_count and (recorded_days == 0 or recorded_days > day_count):
                continue
            log_event(f"retention {day_count} through {describe_node(node)}")
            poll_condition(lambda: get_progress(node, CHANNEL)["caughtUp"], STEP_TIMEOUT_S)
            run_command(node, "channel", "set-retention", CHANNEL, "--days", str(day_count), *authority)
            recorded_days = day_count if is_new else recorded_days

            def list_periods():
                return {describe_node(each): json.loads(each.call_api("GET", f"{get_channel_path(CHANNEL)}/floor").body)["retentionDays"] for each in nodes}

            require_promise(poll_condition(lambda: set(list_periods().values()) == {day_count}, STEP_TIMEOUT_S), f"expected {day_count} days: {list_periods()}")
        elif task == "attach" and node in members and (is_upgraded or OPTIONS.old == "BALTIC_0_2_0"):
            log_event(f"attach {describe_node(node)}")
            content = os.urandom(70_000)
            reply = put_attachment(node, content, channel=channel)
            require_promise(reply["state"] == "saved", f"{describe_node(node)}: a put returned {reply}")
            attachments[reply["reference"]] = content
        else:
            continue
        check_rosters()
    while stopped_nodes:
        start_stopped_node()
    check_saved()
    check_reads()
    for node in nodes[-2:]:
        log_event(f"retire {describe_node(node)}")
        run_command(node, "retire", "--timeout-s", "70")
        node.stop_process()
    for reference, content in attachments.items():
        result = fetch_attachment(generator.choice(nodes[:-2]), reference, content)
        require_promise(result == "ok", f"the get of a saved attachment returned {result}")
    return f"{len(posts)} posts and {len(attachments)} attachments"


if __name__ == "__main__":
    sys.exit(run_case(run_scenario))
