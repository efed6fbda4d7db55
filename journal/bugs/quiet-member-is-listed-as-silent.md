# A healthy member is listed as silent

Found by a model that read `protocol/lags.py`. A member is silent if it has printed nothing for three times the members' median. If the model never prints, that compares only how long each has run.

**Open.** The usual silence should come from members that print as they run, but one last line cannot tell those from members that have just printed a banner. Only the display is affected.

Two smaller faults of the last line were seen in a lab, and have no test. It is missing if 9 MB of blank lines follow it. It keeps U+202E, and the printable rest of an escape such as `]0;x`.
