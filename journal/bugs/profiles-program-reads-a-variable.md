# A program that the profile runs can act on one value of a variable

Open. It is what is left of [the profile's missed branches](next-leg-misses-a-branch-of-the-profile.md). The profile runs a separate program, whose output depends on a variable having one certain value.
Neither the profile's code names the variable, nor does a script spell the value out. The trace and the marked trials then show nothing, so a login script that the job submits silently gets the usual result.

Refusing whenever a profile runs a program would turn nearly every chain away. Only running the profile at the call would be exact.
