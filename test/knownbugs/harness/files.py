"""Runs a file agent, and writes the files of its jobs."""
import json
import os
import pathlib

from harness.cluster import PASSVPN
from harness.script import require_result, wait_until
from harness.streams import run_json_command

FINAL_JOB_STATES = {"installed", "completed", "interrupted", "superseded", "command_failed", "failed", "expired", "cancelled"}


def write_file(directory, name, content):
    path = pathlib.Path(directory, name)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)


def start_agent(cluster, disk_mib=None):
    """Starts the agent of alpha on sat-001, and returns its directory. With disk_mib, that is a tmpfs which only the agent sees."""
    directory, address = cluster.directory + "/payload", cluster.payload_addresses["sat-001", "alpha"]
    os.mkdir(directory)
    write_file(cluster.directory, "agent.json", json.dumps({"address": address, "directory": directory}).encode())
    namespace = cluster.namespaces["agent"] = cluster.namespaces["sat-001"]
    namespace.run_shell(f"ip route add 10.144.0.0/15 dev {cluster.tun_names['sat-001', 'alpha']}")
    prefix = ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs -o size={disk_mib}m tmpfs {directory} && exec "$@"', "sh"] if disk_mib else []
    cluster.commands["agent"] = [*prefix, PASSVPN, "agent", "--config", cluster.directory + "/agent.json"]
    cluster.start_node("agent")
    require_result(wait_until(lambda: namespace.run_shell("ss -Hlt sport 7070"), 20), "the agent does not listen after 20 s")
    return directory


def wait_for_job(cluster, job_id):
    """Returns the job's only target, once that has an outcome."""
    def get_finished_target():
        target = run_json_command(cluster, "job", "show", job_id)["targets"][0]
        return target["state"] in FINAL_JOB_STATES and target

    return require_result(wait_until(get_finished_target, 90, 0.3), f"job {job_id} has no outcome after 90 s")
