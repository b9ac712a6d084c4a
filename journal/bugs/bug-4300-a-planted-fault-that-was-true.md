# Bug 4300: two of the black-box check's planted faults could be true

**Area.** blackbox

**Showed.** The scenario `cutoff` missed "a window is proven early" and "a passed host's bound is too high" on seed 93136. Its record broke no promise.

**Cause.** The plants took the window whose passed hosts had the highest `landed_seq`, as a sign that it lacked events. But a host that is passed may have saved nothing more in that window. In one run, that held for 2 of the 25 windows that passed a host. Such a window is in fact complete, so calling it proven is no fault, and the judge was right.

**Fix.** The plants take a window only if the log shows that it lacks an event: a passed host's next `seq` has a time before the window's end. If there is none, the scenario fails. The judge and the complaints that each plant must bring are unchanged.
