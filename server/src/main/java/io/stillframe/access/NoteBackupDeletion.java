package io.stillframe.access;

import io.stillframe.protocol.Call;
import java.util.List;

/** Tells a node what {@code backup delete} has done without the cluster. Its only effect is that it is logged. */
public record NoteBackupDeletion(String account, String collection, List<String> ids, String outcome)
        implements Call<Call.Ok> {}
