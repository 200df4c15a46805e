"""Usage: then_command.py closed-port|blocked [--control].

closed-port: the server of a --then command starts 8 s after the agent (--control: before it), as at a boot. The command must run once.
blocked: a command must not run after its push's lifetime while another one awaits its reply. --control answers that one at once.
"""
from harness import *

ADDRESS = "10.128.1.2"


def check_closed_port(cluster):
    server = CommandServer((ADDRESS, 9000)) if IS_CONTROL else None
    job_id = cluster.run_json("push", "firmware", "sat-001:", "--then", "9000=activate")["job_id"]
    cluster.start_agent()
    time.sleep(8)
    server = server or CommandServer((ADDRESS, 9000))
    target = cluster.wait_for_job(job_id)["targets"][0]
    return server.lines != ["activate"], f"the job is {target['state']} ({target.get('message')}); the server got {server.lines}"


def check_blocked_command(cluster):
    cluster.start_agent()
    server, listener = CommandServer((ADDRESS, 9000)), socket.create_server((ADDRESS, 9001))
    listener.settimeout(60)
    cluster.run_json("push", "firmware", "sat-001:other", "--then", "9001=slow")
    connection, _ = listener.accept()
    connection.makefile("rb").read()
    if IS_CONTROL:
        connection.close()
    job_id = cluster.run_json("push", "firmware", "sat-001:", "--then", "9000=activate", "--lifetime", "10s")["job_id"]
    time.sleep(15)
    timely_count = len(server.lines)
    connection.close()
    state = cluster.wait_for_job(job_id)["targets"][0]["state"]
    return len(server.lines) > timely_count, f"lifetime 10 s; {timely_count} commands after 15 s, then {server.lines}; the job is {state}"


def check_command():
    with Cluster() as cluster:
        cluster.attach_tun_payload()
        write_file(cluster.get_path("firmware"), b"firmware")
        return {"closed-port": check_closed_port, "blocked": check_blocked_command}[sys.argv[1]](cluster)


enter_private_namespaces()
run_script(check_command)
