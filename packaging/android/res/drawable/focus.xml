<?xml version="1.0" encoding="utf-8"?>
<!-- The theme's own mark of focus is too faint to follow with a remote, from across a room. -->
<selector xmlns:android="http://schemas.android.com/apk/res/android">
    <item android:state_focused="true">
        <shape>
            <stroke android:width="3dp" android:color="#FFFFFF" />
            <corners android:radius="4dp" />
        </shape>
    </item>
</selector>
