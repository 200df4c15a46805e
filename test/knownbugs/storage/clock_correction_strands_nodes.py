"""The documented correction of a wrong cluster time leaves stations and spacecraft on the wrong time.

The gateways start with their clocks 1 hour ahead. As docs/plan.md#cluster-time says, the clocks are corrected, and all control gateways are stopped and started.
Expected: a command is delivered in the pass in progress. --spacecraft also restarts the station, and expects that a command with a lifetime of 30 minutes does not expire.
--control does the same restarts with correct clocks.
"""
import signal
import sys
import time

from harness import log_message, parse_time, require_result, run_script, wait_until


def restart_gateways(environment, offset_s):
    for name in environment.gateways:
        environment.signal_node(name, signal.SIGTERM)
    for name in environment.gateways:
        environment.stop_node(name, signal.SIGCONT)
    for name in environment.gateways:
        environment.set_wall_clock_offset(name, offset_s)
        environment.start_node(name)

    def has_expected_time():
        status = environment.get_status("gateway-1")
        return "time" in status and abs(parse_time(status["time"]) - time.time() - offset_s) < 2

    require_result(wait_until(has_expected_time, 30), "the gateways did not adopt their wall clocks")
    environment.wait_until_replicated()
    time.sleep(10)
    environment.engineer.close_connections()


def run_scenario(environment, is_control):
    is_spacecraft_case = "--spacecraft" in sys.argv
    environment.start_local_cluster([("gs-01", "sat-001", 0, 7200 if is_spacecraft_case else 600, 2_000_000, 50_000_000)])
    restart_gateways(environment, 0 if is_control else 3600)
    restart_gateways(environment, 0)
    if is_spacecraft_case:
        environment.stop_node("gs-01", signal.SIGTERM)
        environment.start_node("gs-01")
        time.sleep(5)
    status, body = environment.engineer.send_stream("gateway-1", "sat-001", 7, b"command\n", lifetime_s=1800)
    require_result(status == 200, f"upload failed: {body}")
    save_time = time.monotonic()
    environment.engineer.call("gateway-1", "GET", f"streams/{body['stream_id']}?wait=true", timeout_s=60)
    stream = environment.engineer.get_stream("gateway-1", body["stream_id"])
    log_message("problems:", environment.list_problems("gateway-1"))
    return stream["state"] != "delivered", (
        f"in a pass, a command with a lifetime of 1800 s is {stream['state']} ({stream.get('reason')}) {time.monotonic() - save_time:.1f} s after it was saved")


run_script(run_scenario)
