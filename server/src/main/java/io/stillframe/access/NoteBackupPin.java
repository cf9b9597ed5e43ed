package io.stillframe.access;

import io.stillframe.protocol.Call;

/** Tells a node what {@code backup pin} or {@code unpin} has done without the cluster. Its only effect is that it is logged. */
public record NoteBackupPin(String account, String collection, String id, boolean pinned, String outcome)
        implements Call<Call.Ok> {}
