"""A `pull` is queued in a gap and stopped with Ctrl-C. Its whole reply reaches the gateways in the next pass. The payload then
removes the file (--delete-job: the engineer runs `file delete`), and the engineer repeats the `pull`.

The repeat must store the reply, which is the only copy. --control leaves the file on board.
--spacecraft-down instead stops the spacecraft, so that the plan has a contact but nothing answers.
"""
from harness import *


def check_repeated_pull():
    with Cluster() as cluster:
        content = os.urandom(3 << 20)
        source_path = write_file(os.path.join(cluster.payload_directory, "data/scene.raw"), content)
        os.makedirs(cluster.get_path("output"))
        pull = ("pull", "sat-001:data/scene.raw", "output/scene.raw")
        cluster.end_pass()
        process = cluster.start_cli(*pull)
        stream_id = wait_until(lambda: cluster.run_json("stream", "list")["streams"], 20, "request")[0]["stream_id"]
        time.sleep(1)
        process.send_signal(signal.SIGINT)
        print("first pull:", cluster.finish_cli(process).stderr.strip())
        cluster.start_pass()
        wait_until(lambda: cluster.run_json("stream", "show", stream_id).get("reply_saved_bytes", 0) > len(content), 60, "saved reply")
        time.sleep(1)
        if IS_CONTROL:
            pass
        elif "--delete-job" in sys.argv:
            cluster.run_json("file", "delete", "sat-001:data/scene.raw", "--wait")
        elif "--spacecraft-down" in sys.argv:
            cluster.kill_node("sat-001", signal.SIGTERM)
        else:
            os.remove(source_path)
        result = cluster.run_cli(*pull, timeout_s=30)
        print(f"repeat: exit {result.returncode}: {result.stderr.strip()}")
        if read_file(cluster.get_path("output/scene.raw")) == content:
            return False, "the repeat stored the reply"
        copies = [f"{directory}/{name}" for directory in ("output", "state") for name in list_files(cluster.get_path(directory)) if os.path.getsize(cluster.get_path(directory, name)) >= len(content)]
        reply = cluster.run_cli("stream", "read", stream_id, timeout_s=10)
        return True, f"no output file; local copies: {copies}; `stream read` exits {reply.returncode} with {len(reply.stdout)} characters: {reply.stderr.strip()}"


run_script(check_repeated_pull)
