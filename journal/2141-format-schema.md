# A schema of every format

**Problem.** Records are domain type, wire format and disk format at once, so an ordinary edit could change the protocol, and no test noticed.

| Option | Outcome |
|---|---|
| Sample bytes for each format | Not built. They survive any refactoring, but cover only the formats and branches for which someone has written a sample. |
| A declared layout beside each hand-written encoder | Not built: nothing keeps the two equal |
| Derive the schema from the compiled classes | Chosen. It finds new formats by itself. |

Records come from reflection, starting at each `@TypeId` and each class literal that is passed to a codec. Hand-written formats come from bytecode: each method's
sequence of writes with the names of their arguments, and the constants for tags, versions and positions. The schema of version N omits what has a later `@Since`, so a
gated change leaves it equal. A method counts as gated only if it also refers to its version. The first schema had about 860 lines.

The first extractor also listed the Kafka protocol's constants, and missed fields that a helper method writes. It now skips the client protocols, and lists each call that takes a `WireWriter`.

**Cost.** A refactored encoder fails the test although its bytes are equal, and its author edits the line. A changed meaning or computation passes; only
`RollingUpgradeIT` with a real previous build can find that. A version stays a draft, which is not compared, while several changes share it.

**The first cluster versions, 1 and 2, were fixed in 69f98f07.** Every later build must roll from that one.
Version 3 was fixed in the commit that added this sentence.
