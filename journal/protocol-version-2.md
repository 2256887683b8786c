# Two protocol versions in one set of types

**Problem.** Validated uploads, the model digest and aborts that name a release change the task, the entry's signature, the release
and the outcome. Version 1 certificates must keep their bytes and digests, and one outcome chain must span both versions.

| Question | Options | Choice |
|---|---|---|
| Types | A type per version, or one type with a `version` field | One type. Otherwise every caller branches. The encoding starts with the version byte, which is also the document header's, so nested and stored forms share one codec |
| Which task a round has | A list of earlier tasks in the trust file, or `first_round` | `first_round`: 8 bytes, from which the version 1 task follows |
| Where the model digest goes | `Entry` (32 more bytes per member), `Descriptor` (certified eight rounds too early), or the signed statement | The statement, and the HPKE `info`. A replica then answers validation queries without knowing the round's model: a wrong one fails the tag |
| Result file | Whole-byte slots (12 MB for 2,000,000 values of 48 bits), or the packed sum followed by an opening | The second. The sum keeps its least width, and a bundle stores the values once |

One type lets a version 1 value hold a field that its encoding omits, and that no vote covers. `Statement::belongs_to` therefore
requires that a release or outcome decodes to itself.

**Wrong guess.** An enclave identity was at first required to name the trust file's task. The version 1 vectors showed that this
rejects an announcement stored before the migration. It may now name the round's task too.
