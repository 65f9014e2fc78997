# `COPY --from` dropped and added files

**Found by** a model that tested builds against BuildKit. Scripts: `copy_from_a_stage_drops_and_adds_files`, `sdk_e2b_copy_of_a_project_drops_and_adds_files`, `image_from_an_archive_resolves_no_name`.

**How it showed.** A project's `dev` and `sys` were emptied, and it gained `proc`, `mnt`, `tmp` and three files in `etc`. An image that copied an empty /etc/hosts resolved no name.

**Cause.** Every tree was dressed as a container, even a source, and the files in /etc were put only below the built layers.

**Fix.** A tree records what its dressing added and covered, and a source is undressed. The three files are put back whenever an image gets a name, which is before each `RUN` and at the end.

**Tests.** `TestDockerfiles`, two cases.

**Cost.** Edits have new keys, so each Dockerfile is built again once. A `RUN`'s write to /etc/hosts no longer lasts, as under Docker.

**Not chosen.** Composing a source with no dressing at all: a `RUN`'s layer is a change to the dressed tree, and may rename or link to what the dressing made.
