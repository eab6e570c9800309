# Six misleading views of the console

**Found** by a model tester in a browser. Each check is in `accuracy.js` of `ConsoleIT`, and failed without its fix.

| Showed | Cause | Fix | Check |
|---|---|---|---|
| A watched command vanished, and its outcomes stayed "None." | The session was polled, and the events were read once. | Outcomes and connections are polled too. Each poll reads only the offsets added since the last, because a whole search can take 10 s. | `checkWatchedCommand` |
| The offline list lacked devices with clean sessions, silently. | It lists sessions, and theirs have ended. | The console and `device list --offline` say so. The history of such a device can be looked up. | `checkScopeOfList` |
| Runs of spaces collapsed. | CSS | `white-space: break-spaces` | `checkPayloadNotation` |
| The text `base64:...` looked like binary data, and the text `\u{a}` like a line feed. | The notation was part of the text. | It is a styled label or span. The CLI prints text that imitates its notation in Base64. | `checkPayloadNotation` |
| Warnings were green. | Their severity is `healthy`, which was their CSS class. | They have their own class and a prefix. | `checkWarningColor` |
| A pasted id with a trailing space had "no session". | The space is part of a valid id. | The exact id is tried first, then the trimmed one, with a notice. An empty result for such a prefix or key has a notice too. | `checkPastedId` |

**Cost.** An open device adds two to four small reads per 2 s. While an event shard is unreadable, each poll repeats the whole search.
