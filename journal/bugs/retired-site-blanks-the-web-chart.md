# Retiring a site emptied the web page's chart

Found by a model testing the operator's tools.

**Cause.** The timeline listed only sites with agents, but every past pilot. The page's script had no band for such a pilot, and stopped.

**Fix.** A site is listed, with no slots, for as long as one of its pilots is.

**Test.** `tests/coordinator/test_timeline.py`, `test_a_retired_site_stays_...`.
