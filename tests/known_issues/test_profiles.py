from tests.known_issues.runner import known_issue
from tests.programs.test_profile_trials import both


@known_issue("profiles-program-reads-a-variable")
def test_a_login_script_that_a_job_submits_gets_what_the_profiles_program_gives(tmp_path):
    (tmp_path / "choose").write_text('[ "$MODE" = fast ] && echo less || echo more\n')
    ours, real = both(tmp_path, "export OUT=$(sh ~/choose)", "export MODE=$1", {"MODE": "fast"})
    return ours in (real, "refused")
