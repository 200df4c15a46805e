"""O33: `status` shows no problem while a spacecraft's full disk keeps a saved command from being delivered.

--control leaves the disk alone. Needs root, for the mount.
"""
import signal
import time

from harness import require_result, run_script, wait_until


def run_scenario(environment, is_control):
    environment.start_local_cluster([("gs-01", "sat-001", 0, 7200, 20_000_000, 50_000_000)])
    environment.stop_node("sat-001", signal.SIGTERM)
    environment.mount_disk("sat-001", 200)
    environment.start_node("sat-001")
    gateway = environment.gateways[0]

    def is_delivered(data):
        status, body = environment.engineer.send_stream(gateway, "sat-001", 7, data)
        require_result(status == 200, f"upload failed: {body}")
        return wait_until(lambda: environment.engineer.get_stream(gateway, body["stream_id"]).get("state") == "delivered", 20)

    require_result(is_delivered(b"first\n"), "the first command was not delivered")
    earlier_problems = environment.list_problems(gateway)
    if not is_control:
        environment.fill_disk("sat-001")
    time.sleep(1)
    if is_delivered(bytes(100_000)):
        return False, "the command was delivered"
    problems = [code for code in environment.list_problems(gateway) if code not in earlier_problems]
    return not problems, f"the command has waited for 20 s in a pass, and the new problems in status are {problems}"


run_script(run_scenario)
