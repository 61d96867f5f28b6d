<?xml version="1.0" encoding="utf-8"?>
<resources>
    <string name="name">Larchway</string>
    <!-- ServiceInfo.FOREGROUND_SERVICE_TYPE_SPECIAL_USE, which Debian's tools are too old to know by name. -->
    <integer name="special_use">0x40000000</integer>
    <dimen name="margin">20dp</dimen>

    <style name="Row">
        <item name="android:foreground">@drawable/focus</item>
        <item name="android:layout_width">match_parent</item>
        <item name="android:layout_height">wrap_content</item>
        <item name="android:layout_marginTop">8dp</item>
        <item name="android:textSize">16sp</item>
    </style>

    <style name="Row.Text">
        <item name="android:textAlignment">viewStart</item>
        <item name="android:textDirection">anyRtl</item>
    </style>

    <style name="Row.Switch">
        <item name="android:minHeight">48dp</item>
        <item name="android:textAlignment">viewStart</item>
    </style>
</resources>
