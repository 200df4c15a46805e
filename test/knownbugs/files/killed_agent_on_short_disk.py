"""Usage: killed_agent_on_short_disk.py evicted-base|shared-directory [--control].

An agent gets SIGKILL as it links the verified result of a push, and restarts. The push must be installed.
evicted-base: it is the delta of a directory, whose base was evicted for the unpacking (--control: the disk needs no eviction).
shared-directory: a second agent shares the directory, so the restart keeps the temporary file (--control: there is none).
"""
from harness import *


def push_across_kill(cluster, source):
    cluster.start_agent(["strace", "--follow-forks", "--output=/dev/null", "--trace=linkat", "--inject=linkat:error=EIO:signal=KILL"])
    job_id = cluster.run_json("push", source, "sat-001:")["job_id"]
    cluster.agent.wait(60)
    cluster.start_agent()
    return cluster.wait_for_job(job_id)["targets"][0]


def push_directory_delta(cluster):
    source = write_file(cluster.get_path("models", "weights"), os.urandom(10 << 20))
    cluster.start_agent()
    cluster.run_json("push", "models", "sat-001:", "--wait")
    cluster.kill_agent(signal.SIGTERM)
    write_file(source, read_file(source) + os.urandom(1000))
    return push_across_kill(cluster, "models")


def push_beside_second_agent(cluster):
    if not IS_CONTROL:
        config_path = write_file(cluster.get_path("second.json"), json.dumps({"address": "10.128.1.3", "directory": cluster.payload_directory}).encode())
        subprocess.run(["ip", "address", "add", "10.128.1.3/24", "dev", "payload0"], check=True)
        cluster.start_process([PASSVPN, "agent", "--config", config_path], "second.log")
        wait_until(lambda: b"0301800A:1B9E" in read_file("/proc/net/tcp"), 20, "start of the second agent")
    return push_across_kill(cluster, write_file(cluster.get_path("firmware"), os.urandom(14 << 20)))


def check_push():
    push = {"evicted-base": push_directory_delta, "shared-directory": push_beside_second_agent}[sys.argv[1]]
    with Cluster(uplink_bps=200_000_000) as cluster:
        cluster.attach_tun_payload()
        size = "80m" if IS_CONTROL and push is push_directory_delta else "36m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=" + size, "tmpfs", cluster.payload_directory], check=True)
        try:
            target = push(cluster)
            return target["state"] != "installed", f"the push ended {target['state']} {target.get('message', '')}"
        finally:
            subprocess.run(["umount", "--lazy", cluster.payload_directory], check=False)


enter_private_namespaces()
run_script(check_push)
