"""`push --then --wait` is stopped with Ctrl-C in a gap. The job ends in the next pass, the engineer sees that in `job list`,
and the payload consumes the file. The engineer then pushes it again, for a second run. It needs root.

Exit 0 with `installed` must mean that the file is on board. --control does not interrupt the first push.
"""
from harness import *


def check_second_push():
    enter_private_namespaces()
    with Cluster() as cluster:
        cluster.attach_tun_payload()
        server = CommandServer(("10.128.1.2", 9000))
        cluster.start_agent()
        write_file(cluster.get_path("task.json"), b"{}")
        cluster.run_json("push", "task.json", "sat-001:probe", "--wait")
        cluster.end_pass()
        push = ("push", "task.json", "sat-001:tasks/task.json", "--then", "9000=run", "--wait")
        process = cluster.start_cli(*push)

        def has_state(state):
            return any(job["path"] == "tasks/task.json" and job["targets"][0]["state"] == state for job in cluster.run_json("job", "list")["jobs"])

        wait_until(lambda: has_state("queued"), 20, "queued job")
        if not IS_CONTROL:
            process.send_signal(signal.SIGINT)
        cluster.start_pass()
        cluster.finish_cli(process)
        wait_until(lambda: has_state("installed"), 60, "installed job")
        installed_path = os.path.join(cluster.payload_directory, "tasks/task.json")
        os.remove(installed_path)
        state = cluster.run_json(*push)["targets"][0]["state"]
        return not os.path.exists(installed_path), f"the second push exited 0 with {state}; file on board: {os.path.exists(installed_path)}; commands: {server.lines}"


run_script(check_second_push)
