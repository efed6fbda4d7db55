"""How a proxy chooses its node's provider, and what it gives a port."""

import subprocess
import sys
import uuid
from pathlib import Path

import pytest

from towline.pilot.fabric.network import choice, directory
from towline.pilot.fabric.network.choice import choose_network
from towline.pilot.fabric.network.providers import port_command, provider_named
from towline.protocol.networks import NO_FAST_NETWORK


@pytest.mark.parametrize(
    ("devices", "failing", "expected"),
    [
        ([], [], "tcp"),
        (["class/cxi/cxi0", "class/infiniband/mlx5_0"], [], "cxi"),
        (["class/infiniband/rdmap0s6", "bus/pci/drivers/efa/0000:00:06.0/infiniband"], [], "efa"),
        (["class/infiniband/hfi1_0"], [], "opx"),
        (["class/infiniband/hfi1_0"], ["opx"], "verbs;ofi_rxm"),
        (["class/infiniband/irdma0"], ["verbs;ofi_rxm"], "psm3"),
        (["class/infiniband/mlx5_0"], ["verbs;ofi_rxm", "psm3"], "tcp"),
    ],
)
async def test_auto_takes_the_first_that_has_a_device_and_passes(tmp_path, monkeypatch, devices, failing, expected):
    for device in devices:
        (tmp_path / device).mkdir(parents=True)
    monkeypatch.setattr(choice, "why_unusable", lambda provider: "no route" * (provider.name in failing))
    network, why, _ = await choose_network("auto", tmp_path)
    assert network == expected and (why == NO_FAST_NETWORK) == (not devices)
    assert all(f"{name} has failed its check (no route)" in why for name in failing)


def test_psm3_is_checked_with_loopback_and_runs_without(fault, tmp_path):
    fault.write_text("needs loopback")
    script = """if 1:
        import dataclasses, sys
        from towline.pilot.fabric.network import check
        on_shm = dataclasses.replace(check.provider_named("psm3"), name="shm")
        check.provider_named = lambda name: on_shm
        sys.exit(check.main("psm3", sys.argv[1]))
    """
    assert "NIC_LOOPBACK" not in port_command(provider_named("psm3"), tmp_path, uuid.uuid4(), 0, 1).decode()
    subprocess.run([sys.executable, "-c", script, tmp_path], check=True)


def test_opx_gets_the_memory_monitor_without_which_it_does_not_open(tmp_path):
    words = port_command(provider_named("opx"), tmp_path, uuid.uuid4(), 0, 1).split(b"\0")
    assert b"FI_MR_CACHE_MONITOR=memhooks" in words and b"FI_MR_CACHE_MAX_COUNT=0" not in words


async def test_slingshot_does_not_join_allocations_that_have_networks_of_their_own(monkeypatch):
    monkeypatch.setattr(choice, "why_unusable", lambda provider: "")
    assert (await choose_network("cxi")).spans_pilots
    monkeypatch.setenv("SLINGSHOT_VNIS", "234")
    assert not (await choose_network("cxi")).spans_pilots


@pytest.mark.parametrize(
    ("kind", "why"),
    [("none", "has passed"), ("refuse", "fi_fabric"), ("crash", "crashed"), ("lose large", "other bytes")],
)
async def test_the_check_sends_data(fault, kind, why):
    fault.write_text(kind)
    found = await choose_network("shm")
    assert found.network == ("shm" if kind == "none" else "tcp") and why in found.why


async def test_a_provider_that_libfabric_lacks_leaves_the_node_on_tcp():
    assert (await choose_network("pigeon"))[:2] == (
        "tcp",
        "pigeon has failed its check (fi_getinfo: No data available)",
    )


def test_a_port_gets_the_sites_settings_but_none_of_its_secrets(monkeypatch):
    for name in ("SLINGSHOT_VNIS", "FI_PSM3_TIMEOUT", "PSM3_RCVTHREAD", "FI_PSM3_UUID", "AWS_SECRET_ACCESS_KEY"):
        monkeypatch.setenv(name, "7")
    words = port_command(provider_named("psm3"), Path("/memory"), world := uuid.uuid4(), 1, 2).decode().split("\0")
    assert {"SLINGSHOT_VNIS=7", "FI_PSM3_TIMEOUT=7", "PSM3_RCVTHREAD=0", f"FI_PSM3_UUID={world}"} <= set(words)
    assert not any(word.startswith("AWS") for word in words)


def test_a_directory_goes_with_its_last_holder_and_so_does_a_killed_proxys(tmp_path, monkeypatch):
    monkeypatch.setattr(directory, "MEMORY_PATH", tmp_path)
    first, second = directory.NetworkDirectory("job"), directory.NetworkDirectory("job")
    (first.path / "region").touch()
    first.path.with_name("orphan").mkdir()
    first.close()
    assert [path.name for path in first.path.parent.rglob("*")] == ["job", "region"]
    second.close()
    assert not list(first.path.parent.iterdir())
