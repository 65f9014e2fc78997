# A trainer that must lose a job lost none, by chance

**Who found it.** The model that mended verdicts, in a run of *trainers-keys-expire*.

**How it showed.** It failed with "nothing put 'run again' to the test". No promise was broken.

**Cause.** Inferred, since the run's evidence was not kept. The scenario kills only workers that are not witnesses, and all six lasting jobs of the trainer with nine reruns can land on witnesses.

**Fix.** The test was wrong, and not the system. That trainer now has twelve such jobs, as the one with a single rerun has. No limit, seed or time changed. A model that did not write the change found it at least as strict, by reading. It lowers the chance, and does not remove it.

**Tests.** Both scenarios of trainers passed once with it.

**Cost.** Six more jobs in each of those scenarios.
