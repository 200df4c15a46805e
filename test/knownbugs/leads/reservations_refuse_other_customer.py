"""C17, C21, C22: one customer's reservations, without a byte sent, make the gateways refuse another customer's small file with disk_full. Needs root.

Each gateway has 1 GiB of disk. --control makes no reservation.
"""
from diskcluster import Api, run_script, wait_until


def run_scenario(environment, is_control):
    environment.start_deployment(3, customers=[{"name": "acme"}, {"name": "beta"}], spacecraft=[{"name": "sat-001", "customers": ["acme", "beta"]}], accounts=[
        {"name": "alice", "customer": "acme", "devices": ["laptop"]}, {"name": "bob", "customer": "beta", "devices": ["laptop"]}])
    alice, bob = (Api(environment.get_path("deployment", "profiles", name + ".laptop.json")) for name in ("alice", "bob"))
    for name in environment.gateways[::-1]:
        environment.wait_until_replicated()
        environment.stop_node(name, 15)
        environment.mount_disk(name, 1024)
        environment.start_node(name)
    environment.wait_until_replicated()
    wait_until(lambda: environment.get_leader("gateway-1", 1) == "gateway-1", 30)
    reserved_bytes = 0
    for exponent in () if is_control else range(30, 15, -1):
        for _ in range(2):
            if alice.call("gateway-1", "POST", "streams", {"target": "sat-001", "port": 7000, "expected_bytes": 1 << exponent})[0] == 200:
                reserved_bytes += 1 << exponent
    results = {}
    for byte_count in 1, 200_000:
        with open(environment.get_path("file"), "wb") as file:
            file.write(bytes(byte_count))
        result = environment.run_command("send", "sat-001:7000", "file", "--profile", bob.profile_path)
        results[byte_count] = result.returncode, result.stderr.strip()[-90:] if result.returncode else ""
    return any(code for code, _ in results.values()), f"acme reserved {reserved_bytes >> 20} MiB and sent nothing; beta's sends, by length: {results}"


run_script(run_scenario)
