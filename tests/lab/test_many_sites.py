from tests.support.lab import site, trace


def test_a_lab_of_ten_sites_runs_a_job_at_the_last(start_lab, tmp_path):
    lab = start_lab(trace(*(site(f"site{number}") for number in range(10)), rtt_ms=20))
    (tmp_path / "in").mkdir()
    assert lab.towline("run", "-n", 1, "--site", "site9", "--", "echo", "hi", cwd=tmp_path / "in").stdout == "hi\n"
