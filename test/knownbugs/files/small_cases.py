"""Independent small cases of `push` and `pull`. Usage: small_cases.py [CASE...] [--control]. Each function's docstring names its trigger."""
import io
import tarfile

from harness import *


def write_image(path, layer):
    config = json.dumps({"rootfs": {"type": "layers", "diff_ids": ["sha256:" + hash_bytes(layer)]}}).encode()
    with tarfile.open(path, "w") as archive:
        for name, content in {"layer.tar": layer, "config.json": config, "manifest.json": b'[{"Config":"config.json","Layers":["layer.tar"]}]'}.items():
            header = tarfile.TarInfo(name)
            header.size = len(content)
            archive.addfile(header, io.BytesIO(content))


def check_manifest(cluster):
    """An ordinary directory has a manifest.json whose first element has the key "config"."""
    manifest = b'[{"name": "camera", "%s": "camera.json"}]' % (b"settings" if IS_CONTROL else b"config")
    for name, content in {"manifest.json": manifest, "camera.json": b'{"gain": 1}', "lut.bin": b"lut"}.items():
        write_file(cluster.get_path("tables", name), content)
    cluster.run_json("push", "tables", "sat-001:tables", "--wait")
    names = list_files(os.path.join(cluster.payload_directory, "tables"))
    return "lut.bin" not in names, f"installed; on board: {[name[:20] for name in names]}"


def check_parent(cluster):
    """The source is `..`, and PATH ends with a slash."""
    write_file(cluster.get_path("project", "build", "main.bin"), b"main")
    cluster.run_cli("push", "../../project" if IS_CONTROL else "..", "sat-001:releases/v2/", "--wait", cwd=cluster.get_path("project", "build"))
    names = list_files(os.path.join(cluster.payload_directory, "releases"))
    return any(not name.startswith("v2/") for name in names), f"pushed into releases/v2/; releases has {names}"


def check_pzstd(cluster):
    """A zstd image archive starts with a skippable frame, as pzstd writes it."""
    write_image(cluster.get_path("image.tar"), os.urandom(1000))
    content = read_file(cluster.get_path("image.tar"))
    frame = b"\x28\xb5\x2f\xfd\x00\x50" + (len(content) << 3 | 1).to_bytes(3, "little") + content
    write_file(cluster.get_path("image.tar.zst"), (b"" if IS_CONTROL else b"\x50\x2a\x4d\x18\x04\0\0\0" + len(frame).to_bytes(4, "little")) + frame)
    operation = cluster.run_json("push", "image.tar.zst", "sat-001:images/zstd", "--wait")["operation"]
    return operation != "push_image", f"installed by the operation {operation}"


def check_earlier_content(cluster):
    """An image is pushed to a PATH that has a raw archive, and to one that has other files."""
    write_image(cluster.get_path("image.tar"), os.urandom(1000))
    if not IS_CONTROL:
        cluster.run_json("push", "image.tar", "sat-001:images/first", "--raw", "--wait")
        cluster.run_json("push", "image.tar", "sat-001:images/second/", "--raw", "--wait")
    codes = [cluster.run_cli("push", "image.tar", "sat-001:images/" + name, "--wait").returncode for name in ("first", "second")]
    has_old_file = os.path.exists(os.path.join(cluster.payload_directory, "images/second/image.tar"))
    return any(codes) or has_old_file, f"exit codes {codes}; the earlier file stays: {has_old_file}"


def check_image_order(cluster):
    """An earlier bulk directory push, which holds an OCI layout, arrives after a later image push to that layout."""
    write_file(cluster.get_path("release", "other" if IS_CONTROL else "detector", "index.json"), b"earlier index")
    write_file(cluster.get_path("release", "model.bin"), os.urandom(20 << 20))
    write_image(cluster.get_path("image.tar"), os.urandom(1000))
    job_id = cluster.run_json("push", "release", "sat-001:release", "--priority", "bulk")["job_id"]
    cluster.run_json("push", "image.tar", "sat-001:release/detector", "--wait")
    cluster.wait_for_job(job_id)
    is_replaced = read_file(os.path.join(cluster.payload_directory, "release/detector/index.json")) == b"earlier index"
    return is_replaced, f"the earlier push replaced the later image's index.json: {is_replaced}"


def check_delta_after_directory(cluster):
    """A file was last pushed inside a directory, and is now pushed alone with one changed byte."""
    content = os.urandom(2 << 20)
    write_file(cluster.get_path("app", "main.bin"), content + b"1")
    cluster.run_json("push", *(("app/main.bin", "sat-001:app/") if IS_CONTROL else ("app", "sat-001:app")), "--wait")
    write_file(cluster.get_path("app", "main.bin"), content + b"2")
    uplink_bytes = cluster.run_json("push", "app/main.bin", "sat-001:app/", "--wait")["uplink_bytes"]
    return uplink_bytes > len(content) // 2, f"{uplink_bytes} uplink bytes for one changed byte"


def check_signature_eviction(cluster):
    """After 34 other pushes of 1 MiB, another machine pushes a file with one changed byte."""
    content = os.urandom(2 << 20)
    write_file(cluster.get_path("firmware.bin"), content + b"1")
    cluster.run_json("push", "firmware.bin", "sat-001:", "--wait")
    for index in range(0 if IS_CONTROL else 34):
        write_file(cluster.get_path("table.bin"), bytes([index]) * (1 << 20))
        cluster.run_json("push", "table.bin", "sat-001:", "--wait")
    write_file(cluster.get_path("firmware.bin"), content + b"2")
    uplink_bytes = cluster.run_json("push", "firmware.bin", "sat-001:", "--wait", state="other")["uplink_bytes"]
    return uplink_bytes > len(content) // 2, f"{uplink_bytes} uplink bytes for one changed byte"


def check_two_pull_sources(cluster):
    """`pull` gets sources on two payloads, and no FILE."""
    for name, directory in cluster.payload_directories.items():
        write_file(os.path.join(directory, name + ".log"), name.encode())
    os.makedirs(cluster.get_path("pulled"))
    result = cluster.run_cli("pull", "sat-001:sat-001.log", "sat-002:sat-002.log", *["."] * IS_CONTROL, cwd=cluster.get_path("pulled"))
    contents = {name: read_file(cluster.get_path("pulled", name)) for name in list_files(cluster.get_path("pulled"))}
    return result.returncode == 0 and len(contents) < 2, f"exit {result.returncode}; local files: {contents}"


def run_cases():
    cases = {name.removeprefix("check_"): function for name, function in globals().items() if name.startswith("check_")}
    failed_names = []
    with Cluster(2, uplink_bps=40_000_000) as cluster:
        for name in [argument for argument in sys.argv[1:] if argument in cases] or cases:
            has_bug, description = cases[name](cluster)
            print(f"{name}: {description}")
            failed_names += [name] * has_bug
    return bool(failed_names), f"failed cases: {failed_names}"


run_script(run_cases)
