# Adapters behave as their frameworks do under Docker, and count what they do not score

A model that used 77872e88 as a new user found that several adapters gave a task something other than what it has under Docker, and then scored it.

## Registry logins

| option | |
|---|---|
| In each adapter | The cluster keeps a name apart for each credential. `swarmbox pull` would then fetch ahead under one name, and a job ask for another. |
| In the clients, for every call that names none | The first choice, since Docker Hub rations pulls that have no login. A tester found what it broke: each public image of 77872e88 got a second record, so it was asked for anew, could not be removed and bypassed its mirror. |
| The clients retry with the login after a refusal | No secret is sent for a public image. But each client's batches, pulls, removals and builds would need the retry, and a refusal and a ration look different. |
| **The clients send it marked `if_needed`, and the scheduler tries without it first** | Chosen. It is written once, and a ration or an outage falls back to the login too. |

A failed name is asked about every second while it is in use. So once a login has worked for an image it goes first: in 100 s of creates the name without it is asked about once.
If one answer may pass and the other is final, the first is given, or an expired login would turn an outage into a failed job. A private image still gets a record for each token, since the record is the proof that this token may have it.

Docker's libraries wait for a helper for ever, Go's under a lock for all registries. So the clients run the helper themselves, for 10 s. After a failure nobody waits for the next try, and the last login is kept.

A client does not parse a Dockerfile, so it cannot know which registries a build needs. Sending every login would run each helper, and give the cluster secrets that it has no use for.
A search of the text misses `FROM ${ACCOUNT}.dkr...`. So the build asks, at one round trip for each registry.

## Inspect's Dockerfile

The first mend, `config_files`, built the wrong file: the reproduction hung on this repository's own Dockerfile. Under `--sandbox`, Inspect 0.3.299 prefers a file that it finds beside the task to the one that the task names.
With no `config_files` a named file is passed on, but one that is only found is dropped. The method gets no task, so it reads its caller's frame. If a later Inspect changes that, the test of `own.Dockerfile` fails.

Inspect makes a string's path absolute, but not one inside a provider's own config. Two tasks that each named `Dockerfile` were both scored in the image of the launch directory. So the config makes its path absolute when it is made, which Inspect does in the task's directory.

## Harbor's modes

Every sandbox has a limit, so `request` means 2 GiB more than the request, and a kill there is an error and no score. The first version passed its reproduction with no reward at all: 2,112 MiB fitted no worker.
So a limit that the task has not named is halved until it fits. Harbor counts an error whose name it does not know as a reward of 0, so refusals and failed builds use its own names.

## `/run_code`

A create and a result have 16 MiB. Running all code as a command in an idle sandbox would lift that, but costs every call three more round trips, and `preload`. So only large calls go that way.

Files may fill half of a sandbox's memory, so adding their size to the limit left no room for one that was larger than the limit. They are added twice. That alone would let code pass its limit by their size, so its peak is checked afterwards.
An exact limit needs a size for the working directory in the API, which seemed too much for this case.

## The trainer's disk

The design review proposed a cap with a reservation, which helps only those who set it. The archive was staged in `TMPDIR`, and is now staged beside its target, which alone passes the known test.
For a small target, the question is not whose fault it is, but whether the verdict needs the files. Logs do not: large ones are left out, and the trial is scored. A separate grader's inputs do, so there the trainer is blamed if it had no room for 1 GiB.
At first every file of up to 64 KiB came, so that none could crowd out a reward, and 3,800 files of one byte filled a disk of 16 MiB. Now each entry counts as a block, small files stop at a quarter beyond the limit, and the reward comes first by name.

## What is not scored

Workers could count unscorable outcomes, but know nothing of a client's waits, its downloads or its reruns. So clients report. A report is sent once, since a retry after a loss would add work in trouble, and could count twice.

NeMo Gym's SWE agent has a subclass that reruns. After three tries, an error would end a whole collection for one missing image, and a 0 is the bug. So the reward is null, with NeMo Gym's own mark of a failure.
With the real agent of 0.4.0, whose Ray task and grader were replaced by calls in the process, a killed sandbox gave 0 before. It now gives 1 after two kills, and null after three.
