# `preload` is defined, and a cold job follows the definition

**The problem.** `preload` promised to equal a start without it. A copy of an interpreter cannot: its modules are imported, and its tables hold one seed's hashes.
So one program could fail while its worker had no template and pass a second later. `getattr(xml, "d" + "om")` did, and so could any that depends on the order of a set.

| option | |
|---|---|
| Hide the template's modules until they are imported | It needs a graph of imports, and leaves the seed. Not built. |
| A job waits for its template | Making one can take 30 s, and a start has 3. Not built. |
| **Define it: the modules are imported first, and the seed is fixed. A cold job does the same.** | Chosen. |

## How a cold job imports first

| way | |
|---|---|
| A wrapper with `runpy` | It shows in tracebacks and in the depth of recursion. |
| A `sitecustomize` on `PYTHONPATH` | `-E` and `-I` ignore it, and it hides the image's own. |
| Replace `main`, as the saver does | Nothing has shown that the program is Python. A wrapper such as `env` may lack `dlsym`, which finding the real start needs. |
| **A preloaded library adds an audit hook, which imports at `cpython.run_*`** | Chosen. All its symbols are weak, so anything but CPython only loses the variable. Run by hand on 2.7, 3.6 to 3.13 and a pyenv shim: 3.9 and later import first, and the rest are untouched. musl was not tried. |

The restorer has the importer in it, so a job whose addresses clash also imports first.

## What stays an exception

The pure definition would have ignored a policy's own `queue.py`, and a variable that a program sets before `import numpy`. Both worked before, and the first gives a wrong score every time.
So such jobs run without their preload. What matters is that this is decided from the request, or by one function that warm and cold jobs share, and never from a template's manifest.
The price is a wider guess: any variable that is set before a preloaded module is named, and not only one that the module reads.

## What it costs, and what still differs

- **The first version imported everything in a cold job, which gave wrong scores.** A model that tested it saw that `print(1)` under `preload=["numpy", "sympy"]` could then run out of memory or time, where it had passed.
  To call such endings unscorable would let a true endless loop escape wherever jobs are too few for a template. To start the clocks after the imports leaves memory.
  So a cold job imports only the modules that its text names, which it would nearly always have paid for anyway. If that leaves any out, the old checks of its text still keep it from running warm.
  They are guesses, so a known test remains: `sdk_warm_job_reaches_an_unnamed_import`.
- CPython has no call that removes an audit hook. So in a cold job `sys.audit(1)` checks its argument, which a warm one on 3.11 does not.
- `-E` and `-I` ignore `PYTHONHASHSEED`.
- **Wrong guess:** that nothing depended on the difference. Four of our own checks told a warm job by `sys.modules`.

## The imports are outside a cold job's limits

Importing only what a job's text names left two wrong scores, one on each side of that guess. A module named in a comment could use up a cold job's limits, and one reached by `getattr` was missing.

| option | |
|---|---|
| Every job waits for a template, made in its own room | No cold path is left, so verdicts agree by construction. But making one takes up to 30 s, and a start has 3. Not built. |
| Start with wider limits, and narrow them after the imports | A static Python never loads the importer, and would keep the wider ones. Not built. |
| The worker restarts the timeout when the importer reports | A paused worker then lets a job overrun, or times it out. Not built. |
| **The imports are part of the start** | Chosen. The importer tells the init when they begin and end. The init restarts the timeout, and reads their CPU from the process's clock. The worker raises the memory limit by the cgroup's anonymous memory, while the job waits. |

- **The guess is gone**, with the search for submodules in a job's text and in a template's manifest.
- **A preload that does not fit is dropped.** `print(1)` with sympy in 32 MiB can have no template, and must not fail for it. So a cold job starts again without its preload once the imports pass a third of its memory. A template may take a quarter, so no job can get both.
- **A clash of addresses now draws again**, by another exec. Before, one warm job in 5,000 imported everything within its own limits. That path remains for a root whose libraries change in the instant before a job starts.
- **The cost:** a cold job now waits for imports that it does not use, and holds their memory on its worker's books. That is about 0.5 s for sympy, for the first two jobs of a template.
- `cpu_time_s` kills nothing until the importer has reported, but its verdict goes by the total at the end. So a static Python that is over its budget runs on to its timeout, and still reads `cpu_limit`.
- **Wrong guess,** above: that starting the clocks late "leaves memory". A limit can be raised as easily as a clock is restarted.
- **The first version let a job's own code run for free.** A model that tested it saw that a file of the job's, which the imports found, could sleep or spin outside the limits. The importer now gives the preload up before it loads any file that is as new as the sandbox, and a job whose files could run before the importer has no preload.
