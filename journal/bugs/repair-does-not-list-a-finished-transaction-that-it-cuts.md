# A repair does not list a finished transaction that it cuts

**Found by** reading. It was a documented limit of 0.7.0, of which the report said nothing.

**How it shows.** A transaction finishes in two ranges. One of them then loses its majority, and its survivor has missed the transaction. After the repair
only the other part is there, and the report's list of transactions is empty.

**Cause.** A finished transaction leaves no hold and no decision. Its versions in the healthy range do not say which other keys it wrote, and only the lost disks had those.

**Fix.** It cannot be listed, so every report with a repaired span says that in its `notes`. The lost part lies in that span's window, where the application can look for it.

**Not chosen.** Keeping each transaction's keys in all of its ranges would name it. That is a new stored format, and more to write for every transaction.

**A mixed cluster.** A metadata leader of 0.7.0 gives no such note.

**Test.** `RepairTest.theReportSaysThatItCannotListAFinishedTransactionWhichItCuts` cuts one, and checks the window and the note.

**Cost.** One line in the report, also where nothing was cut.
