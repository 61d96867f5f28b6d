package example.larchway;

import android.app.Activity;
import android.app.AlertDialog;
import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** The dialog that shows the operator's list of domestic sites. That is too long for a screen's line, so the core puts it in a file. */
final class DomesticViewer {
    private final Activity activity;
    private final Core core;
    private boolean waiting;
    private int seen; // how many files the core had written when the user asked

    DomesticViewer(Activity activity) {
        this.activity = activity;
        core = Core.of(activity);
    }

    void ask() {
        waiting = true;
        seen = core.screen().optInt("domestic_files");
        core.request("show_domestic", true);
    }

    /** Opens the dialog if the core has written the file that the user waits for. */
    void onCoreChanged() {
        waiting = waiting && core.isUp();
        if (!waiting || core.screen().optInt("domestic_files") == seen) {
            return;
        }
        waiting = false;
        final String path = core.screen().optString("domestic_file");
        new Thread("domestic") {
            @Override
            public void run() {
                final String[] lines = read(path);
                activity.runOnUiThread(new Runnable() {
                    @Override
                    public void run() {
                        show(lines);
                    }
                });
            }
        }.start();
    }

    private static String[] read(String path) {
        List<String> lines = new ArrayList<>();
        try (BufferedReader file = new BufferedReader(new InputStreamReader(new FileInputStream(path), StandardCharsets.UTF_8))) {
            for (String line; (line = file.readLine()) != null; ) {
                lines.add(line.startsWith("# ") ? line.substring(2) : line);
            }
        } catch (IOException e) {
            lines.add(e.toString());
        }
        return lines.toArray(new String[0]);
    }

    private void show(String[] lines) {
        if (activity.isFinishing() || activity.isDestroyed()) {
            return;
        }
        AlertDialog dialog = new AlertDialog.Builder(activity)
                .setItems(lines, null)
                .setPositiveButton(android.R.string.ok, null)
                .show();
        dialog.getListView().setFastScrollEnabled(true);
    }
}
