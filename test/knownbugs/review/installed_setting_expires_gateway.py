"""A gateway that has always run and renewed its certificate must rejoin after a setting is installed (O13, O2).

The procedure is that of docs/configuration.md: edit deployment/nodes/NAME/config.json, install that directory, and restart.
Trigger: `rotate-link-key` and `install-keys` ran more than one certificate lifetime (here 15 s, by default 30 days) earlier.
The control rotates no key.
"""
from deployment import *


def run(d):
    d.start_cluster(certificate_lifetime_s=15)
    if not IS_CONTROL:
        d.run_command("cluster", "rotate-link-key")
        d.run_command("cluster", "install-keys", timeout_s=120)
    time.sleep(25)
    d.run_command("cluster", "safe-to-stop", "gateway-3", "--wait")
    path = d.get_path("deployment", "nodes", "gateway-3", "config.json")
    with open(path) as file:
        config = json.load(file)
    d.write_file(path, json.dumps(dict(config, stream_limit=200000)).encode())
    d.install_node("gateway-3")
    d.stop_processes("gateway-3", signal_number=signal.SIGTERM)
    d.start_node("gateway-3")
    time.sleep(10)
    is_healthy = wait_until(lambda: d.call_api("GET", "/v1/health", host="127.0.0.13")[0] == 200, 30)
    return not is_healthy, "gateway-3 is %s; problems: %s" % ("healthy" if is_healthy else "still refused 40 s after its restart", [problem["code"] for problem in d.list_problems()])


run_scenario(run)
