"""Usage: token_expires_during_pull.py [--control].

A pull is sent in a gap, and its token expires while it waits. The reply is saved in the next pass, and the payload removes the file.
A repeat with another token of the same device must store that reply. --control interrupts the pull, and keeps its token.
"""
from harness import *


def check_repeat():
    with Cluster() as cluster:
        content = os.urandom(1 << 20)
        source = write_file(cluster.payload_directory + "/scene", content)
        cluster.end_pass()
        profile = json.loads(read_file(cluster.description["engineer_profile"]))
        device = next(entry for entry in cluster.run_json("fleet", "device", "list", profile="operator")["devices"] if entry["address"] == profile["device_address"])
        token = cluster.run_json("fleet", "token", "add", "short", device["engineer"], "--device", str(device["id"]), "--lifetime", "1h" if IS_CONTROL else "8s", profile="operator")
        profile["token"] = token["secret"]
        pull = cluster.start_cli("pull", "sat-001:scene", "scene", profile=write_file(cluster.get_path("short.json"), json.dumps(profile).encode()))
        time.sleep(4)
        if IS_CONTROL:
            pull.terminate()
        print("first pull:", cluster.finish_cli(pull, 45).stderr)
        cluster.start_pass()
        wait_until(lambda: any(stream.get("is_reply_complete") for stream in cluster.run_json("stream", "list", "--all")["streams"]), 30, "a complete reply")
        os.remove(source)
        repeat = cluster.run_cli("pull", "sat-001:scene", "scene", timeout_s=40, profile=cluster.get_path("short.json") if IS_CONTROL else "engineer")
        print("repeat:", repeat.stderr)
        is_stored = read_file(cluster.get_path("scene")) == content
        return not is_stored, f"the repeat exited {repeat.returncode}; the reply is stored: {is_stored}"


enter_private_namespaces()
run_script(check_repeat)
