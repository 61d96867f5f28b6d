package example.larchway;

import android.app.Activity;
import android.app.AlertDialog;
import android.content.ActivityNotFoundException;
import android.content.ClipData;
import android.content.ClipboardManager;
import android.content.DialogInterface;
import android.content.Intent;
import android.net.VpnService;
import android.os.Build;
import android.os.Bundle;
import android.view.View;
import android.widget.EditText;
import android.widget.Switch;
import android.widget.TextView;
import java.util.Collections;
import org.json.JSONObject;

/** The app's one screen. It shows what the core says, and passes on what the user does. */
public final class MainActivity extends Activity implements Core.Listener, View.OnClickListener {
    private static final int CONSENT = 1, NOTIFICATIONS = 2, SETTINGS = 3;

    private Core core;
    private EditText link;
    private DomesticViewer viewer;
    /** The core needs the network's resolvers to fetch a short address, before the tunnel's service has started. */
    private NetworkWatcher watcher;

    @Override
    protected void onCreate(Bundle saved) {
        super.onCreate(saved);
        core = Core.of(this);
        setContentView(R.layout.screen);
        link = (EditText) findViewById(R.id.link);
        viewer = new DomesticViewer(this);
        int[] buttons = {R.id.toggle, R.id.domestic, R.id.domestic_show, R.id.paste, R.id.save, R.id.apps, R.id.plain_tcp, R.id.no_dns_advice, R.id.settings};
        for (int button : buttons) {
            findViewById(button).setOnClickListener(this);
        }
        if (saved == null && (getIntent().getFlags() & Intent.FLAG_ACTIVITY_LAUNCHED_FROM_HISTORY) == 0) {
            offerLinkOf(getIntent());
        }
    }

    @Override
    protected void onNewIntent(Intent intent) {
        super.onNewIntent(intent);
        offerLinkOf(intent);
    }

    /** Any app or web page can send a link, so it only fills the box. */
    private void offerLinkOf(Intent intent) {
        try {
            CharSequence text = Intent.ACTION_SEND.equals(intent.getAction()) ? intent.getCharSequenceExtra(Intent.EXTRA_TEXT) : intent.getDataString();
            if (text != null) {
                link.setText(text.toString());
            }
        } catch (RuntimeException e) {
            core.setProblem(e.toString()); // extras that cannot be read; a crash would take the VPN down
        }
    }

    @Override
    protected void onStart() {
        super.onStart();
        core.addListener(this);
        core.tell(Collections.singletonMap("visible", true));
        watcher = new NetworkWatcher(this);
        watcher.start();
        onCoreChanged();
    }

    @Override
    protected void onStop() {
        watcher.stop();
        core.tell(Collections.singletonMap("visible", false));
        core.removeListener(this);
        super.onStop();
    }

    @Override
    public void onCoreChanged() {
        JSONObject now = core.isUp() ? core.screen() : new JSONObject();
        boolean ready = core.isUp() && core.plan() != null;
        findViewById(R.id.screen).setLayoutDirection(core.screen().optBoolean("rtl") ? View.LAYOUT_DIRECTION_RTL : View.LAYOUT_DIRECTION_LTR);
        show(R.id.headline, core.headline());
        show(R.id.detail, !core.isUp() && core.hasDevice() ? core.label("android_down_detail") : now.optString("detail"));
        show(R.id.warning, now.optString("warning"));
        show(R.id.data, now.optString("data_left"));
        show(R.id.days, now.optString("days_left"));
        show(R.id.problem, core.problem());
        show(R.id.toggle, core.hasDevice() ? core.label("disconnect") : core.label("connect")).setEnabled(ready || core.hasDevice());
        showSwitch(R.id.domestic, core.label("domestic"), core.screen().optBoolean("domestic"));
        show(R.id.domestic_line, now.optString("domestic_line"));
        show(R.id.domestic_risk, core.label("domestic_risk"));
        show(R.id.domestic_show, core.label("domestic_show")).setEnabled(core.isUp());
        link.setHint(core.label("link_label"));
        show(R.id.paste, core.label("link_paste"));
        show(R.id.save, core.label("link_save")).setEnabled(core.isUp());
        show(R.id.notice, now.optString("notice"));
        show(R.id.apps, core.label("android_apps")).setEnabled(ready);
        showSwitch(R.id.plain_tcp, core.label("plain_tcp"), core.screen().optBoolean("plain_tcp"));
        show(R.id.plain_tcp_why, core.label("plain_tcp_why"));
        showSwitch(R.id.no_dns_advice, core.label("no_dns_advice"), core.screen().optBoolean("no_dns_advice"));
        show(R.id.no_dns_advice_why, core.label("no_dns_advice_why"));
        show(R.id.settings, core.label("android_always_on"));
        show(R.id.advice, core.label("android_always_on_how"));
        show(R.id.credit, core.label("translated_by_model"));
        viewer.onCoreChanged();
    }

    private void showSwitch(int id, String text, boolean on) {
        Switch view = (Switch) show(id, text);
        view.setEnabled(core.isUp());
        view.setChecked(on);
    }

    private TextView show(int id, String text) {
        TextView view = (TextView) findViewById(id);
        if (!text.contentEquals(view.getText())) { // or a screen reader would say it again
            view.setText(text);
        }
        view.setVisibility(text.isEmpty() ? View.GONE : View.VISIBLE);
        return view;
    }

    @Override
    public void onClick(View button) {
        int id = button.getId();
        if (id == R.id.toggle && core.hasDevice()) {
            startService(new Intent(this, TunnelService.class).setAction(TunnelService.DISCONNECT));
        } else if (id == R.id.toggle) {
            askConsent();
        } else if (id == R.id.domestic) {
            core.request("domestic", ((Switch) button).isChecked());
        } else if (id == R.id.domestic_show) {
            viewer.ask();
        } else if (id == R.id.plain_tcp) {
            core.request("plain_tcp", ((Switch) button).isChecked());
        } else if (id == R.id.no_dns_advice) {
            core.request("no_dns_advice", ((Switch) button).isChecked());
        } else if (id == R.id.paste) {
            paste();
        } else if (id == R.id.save) {
            confirmLink(link.getText().toString());
        } else if (id == R.id.apps) {
            new AppChooser(this).open();
        } else {
            launch(new Intent(Newer.ACTION_VPN_SETTINGS), SETTINGS);
        }
    }

    private void askConsent() {
        Intent dialog;
        try {
            dialog = VpnService.prepare(this);
        } catch (IllegalStateException e) { // one of Android's built-in VPNs is always on
            core.setProblem(core.label("android_no_vpn"));
            return;
        }
        if (dialog == null) {
            connect();
        } else {
            launch(dialog, CONSENT);
        }
    }

    private void launch(Intent intent, int request) {
        try {
            startActivityForResult(intent, request);
        } catch (ActivityNotFoundException e) {
            core.setProblem(e.toString());
        }
    }

    @Override
    protected void onActivityResult(int request, int result, Intent data) {
        if (request == CONSENT && result == RESULT_OK) {
            connect();
        } else if (request == CONSENT) {
            core.setProblem(core.label("android_no_vpn"));
        }
    }

    private void connect() {
        startService(new Intent(this, TunnelService.class));
        if (Build.VERSION.SDK_INT >= 33) {
            requestPermissions(new String[] {Newer.POST_NOTIFICATIONS}, NOTIFICATIONS); // the VPN works without it
        }
    }

    private void paste() {
        ClipData clip = getSystemService(ClipboardManager.class).getPrimaryClip();
        if (clip != null && clip.getItemCount() > 0) {
            link.setText(clip.getItemAt(0).coerceToText(this).toString());
        }
    }

    private void confirmLink(final String text) {
        if (core.plan() == null) {
            saveLink(text);
            return;
        }
        new AlertDialog.Builder(this)
                .setMessage(core.label("android_replace"))
                .setNegativeButton(android.R.string.cancel, null)
                .setPositiveButton(core.label("link_save"), new DialogInterface.OnClickListener() {
                    @Override
                    public void onClick(DialogInterface dialog, int button) {
                        saveLink(text);
                    }
                })
                .show();
    }

    private void saveLink(String text) {
        if (core.isUp()) {
            core.request("link", text);
            link.setText("");
        }
    }
}
