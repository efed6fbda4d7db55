from small_lab import CONTROL, case, give_up, run


def main():
    with case() as one:
        jobs = one.submit("-n", "1", "--array", "1-2", "--", "true")
        if one.tl("wait", *jobs)[0] or (not CONTROL and one.tl("remove", jobs[0])[0]):
            give_up("the jobs did not complete, or were not removed")
        answers = [one.tl("wait", *words) for words in ([jobs[0]], jobs, ["-".join(jobs)])]
        print(*answers, sep="\n")
        return not any(code for code, _, _ in answers)


run(main)
