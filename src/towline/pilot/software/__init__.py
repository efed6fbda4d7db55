"""Gives a job's processes the submitter's software and files, at the paths that they had (protocol/software.py).

view.py       where a path leads: to the job's directory, the bundle or the site
left_behind.py  whether a path that the site lacks existed at the submitter's
sites_files.py  whether a file that the site has may stand in
looks.py      what a job with a key has seen of the submitter's machine
libraries.py  finds libraries as the loader would there
links.py      leads the loader to those libraries
starting.py   what to execute in a program's place
questions.py  answers native/image/software.c and its neighbours
"""

from towline.pilot.software.questions import JobSoftware

__all__ = ["JobSoftware"]
