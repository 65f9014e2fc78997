# A mixed fleet refused creates with a third of its CPUs free

**How it showed.** `mixed_shapes_are_refused_with_room`: five shapes on three kinds of worker. About one create in a hundred was refused, with no fault.

**Cause.** Poor packing. At each refusal that we traced, the only workers with room were those kept for larger shapes. The others had run out of CPU or of memory, with much of the other left.
A worker was drawn for an offer's first spec by how many it could hold, whatever that would strand. The rest of the batch then went along, whatever their shapes.

**Mend.** A worker's odds are multiplied by how evenly the shape would use up its CPU and memory. A spec joins an offer only if it suits that worker at least half as well as the first does.
The first change alone took the refusals from 97 to 58. With both there were none, in three runs with three seeds.

**Test.** `TestShapesGoToTheWorkersThatTheyFillEvenly`.

**Cost.** A batch of very different shapes needs more offers. Shapes that are in proportion to their workers are placed as before.

**A non-author** saw the reproduction say ok. With the mend 152 of the test's 2,000 specs are misplaced, and without it 1,000.
