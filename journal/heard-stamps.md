# Stamps that a majority has heard

A leader whose clock [misses a pause](bugs/hidden-pause-lets-a-lease-run-on.md) stamped writes below ones that other ranges had answered.
It now stamps a write only after followers have told the time.
