# An import accepted missing shards, and shifted the ids

**Finder:** an independent tester (a model).

**Symptom.** These imports succeeded: `host0/part-{0,1,2}.npy host1/part-{4,5,6,7}.npy`; shards 1 to 3 of 0 to 3; and
`items-00002-of-00004.safetensors` alone.

**Cause.** Each directory was checked alone, with a tolerance of one for names that count from 1, and a directory with one file not at all. Any
single `.safetensors` file passed for one file of a checkpoint.

**Fix.** A number that counts shards must start at 0, or continue from the preceding file, in whatever directory. It may start at 1 only with
evidence: a declared count, or a later number that runs from 0 across it. One file counts as a checkpoint's only if an index or the other files show that.

A second tester found that this refused complete lists with a further number, such as `rank3-node1`, and that `rows-10-20 rows-20-30` still passed as end rows. A
further number now counts only where it is the first that differs, and end rows of equal shards are ambiguous.

**Cost.** Complete shards that count from 1 or have such end rows, and one file of a checkpoint, now need `--order given`. A missing last shard still cannot be seen in
names without a count: such a list equals that of a smaller table.

**Tests:** `ShardNumbers.NamesTheGapOrTheRepeat` and `test_one_safetensors_shard_of_several_is_refused`.

## More cases

Two more testers found these, which version 0.5.0 has too.

| case | cause | fix |
|---|---|---|
| `rank1-node0 rank2-node1` was accepted. | The node number passed for a counter from 0. | The later number must also count within the first value of the earlier one. `host1/p0 host2/p1` has the same form, and now needs `--order given`. |
| Gaps under directories with hexadecimal names were accepted. | A random name ended the check of everything after it. | Nothing ends the check. Hashes and UUIDs are masked first, and the digits of other random names lead to a refusal. |
| A complete `I-of-N` list in several directories was refused. | Each directory was counted alone. | The count follows the numbers across directories. |
| `east-part-0 north-part-1 west-part-3` was accepted. | Numbers were compared only between otherwise equal names. | They are also compared if they follow the same word, or one is below twice the file count. |
| `node0/gpu0 node1/gpu0 node1/gpu1` was accepted. | The last shard of a directory was missing. | If the shards have equal sizes, a directory must not have fewer than the next. |
| `trainer-b2kmn-part-0 trainer-d5xj2-part-1 trainer-pt5hj-part-3` was accepted, and some complete lists with such names were refused. | Only hexadecimal words were masked, so the paths had differing counts of numbers. | If one number ascends through all paths, every word that differs by more than numbers is masked. `ShardNumbers.FindsEachGapAmongRandomNames` failed 2,052 expectations before. |
| Another independent tester (a model), a regression of the last fix: `8tgjhpart0 t2cxzpart1 mrgzcpart3` was accepted. | The whole word was masked, with its counter. | A last number is a word of its own if it follows the same label in all paths. The label needs two letters, not all hexadecimal, since less could be part of the random name. |
| The same tester: `a/part-0 b/part-0 b/part-1` was accepted. | Only numbered directories were compared. | Adjacent directories are also compared if their first files have the same numbered name. |

With unequal sizes, such a list equals that of ranks which wrote different numbers of files. A single `part-1.npy` is still accepted: one file shows no sign of being a shard.

Masking words that are no hashes also hid the counters in `part0t2cxz` and `8tgjhp0`. Such a word is now masked only if another number varies. The complete list
`3fa5/p0 3fa5/p1 7ca9/p0 7ca9/p1` is still refused, which `ShardNumbers.AcceptsHashesOfOneForm` expects.
