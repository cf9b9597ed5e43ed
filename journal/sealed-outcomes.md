# Sealed outcomes on the serving path

The code between a request and its answer spoke in the wire's `Response`. `Done` meant the time, a finished span, a lost reply, an unsettled expiry or an undecided transaction, depending on who asked.
An error, compared by its text in ten classes, was the signal to wait for a hold. A new caller could pass either on to a client, and the compiler could not tell.

| Type | Cases | Becomes a `Response` in |
|---|---|---|
| `ReadOutcome` | An answer, the time, held, or an unsettled expiry | `ReadPath.serveAt`, which says what each waits for next |
| `WriteOutcome` | An answer, took effect, results lost, held, not served, or unsettled | `ToCaller`, and a try's end |
| `Verdict` | Decided or undecided | `Inquiries` |

Versions, results and refusals stay a `Response` inside the case `Answer`. Nothing on the way acts on them but by their code, and a second copy of those records would say nothing more.

The wire must stay that of 0.7.1, where five failures differ from others of their code only in their words. New codes would make old clients fail. So `FailureKind` is the one place that reads those words.
Votes cross the wire, and so are still responses.

`RequestCostTest`'s counts did not change. A request allocates one or two more small records, which was not measured.
