# A warm job ended otherwise than a cold one, in three ways

**Found by.** Two models, which tested verdicts and the operator's tools.

**How it showed.** In the C locale its children counted bytes for characters (`warm_job_loses_its_utf8_locale`, `warm_job_loses_its_locale`). A grader's audit hook ended it as it exited (`warm_jobs_exit_trips_its_audit_hook`). A script in the image that put a directory first in `sys.path` tested the preloaded module, so a wrong solution passed (`warm_job_in_an_image_tests_the_wrong_module`).

**Cause.** The job's variables replaced the `LC_CTYPE` that Python sets as it starts. The check for a quick exit ran under the job's hook. Only the worker checked a program's text, and it sees only the job's own files.

**Fix.** A job gets the template's `LC_CTYPE`. One that has added an audit hook is finalized in the ordinary way. The job reads its script before it begins, and runs cold if that prepares for its imports.

**Test.** `TestAWarmJobDoesWhatAColdOneDoes` and `TestAnImagesModulesArePreloadedOnlyIfJobsCanShareThem`.

**Cost.** One more read of the script. The check of text now exists in Go and in Python, since a template may not import `re`.

**The fix caused a bug.** The template noticed audit hooks with one of its own, so `sys.audit(1)` raised in a warm job and not in a cold one. That same error now tells whether a job has a hook. The first test has the case.

**Still open.** It is still a guess from text, and modules that the script imports from the image are not read. Hiding the preloaded modules until they are imported has not been tried.
